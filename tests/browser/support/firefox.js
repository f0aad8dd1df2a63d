/** @file Headless Firefox. Puppeteer drives it, because Playwright drives only its own build. */

import { execSync } from "node:child_process";

import puppeteer from "puppeteer-core";

/** Launches Firefox with fake capture devices. It accepts a station's generated certificate. */
export function launchFirefox() {
  return puppeteer.launch({
    browser: "firefox",
    executablePath: execSync("command -v firefox-esr || command -v firefox").toString().trim(),
    acceptInsecureCerts: true,
    extraPrefsFirefox: {
      "media.autoplay.default": 0,
      // An AudioContext needs a sound card, which a test host lacks.
      "media.cubeb.force_mock_context": true,
      "media.navigator.permission.disabled": true,
      "media.navigator.streams.fake": true,
      "network.proxy.type": 0,
    },
  });
}
