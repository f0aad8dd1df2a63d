/** @file The sentences that the console derives from the station's state. */

import assert from "node:assert/strict";
import { it } from "node:test";

import { explainFloor } from "../../crates/lectern-console/client/explanations.js";

it("asks a waiting speaker to check the uplink only when the station reports a missing echo", () => {
  const explainWait = (problems) => {
    const state = { own: { can_transmit: true, floor: "waiting", wait_reason: "no_echo" }, slots: [], problems };
    return explainFloor({ isConnected: true, isFloorRequested: true, state }).detail;
  };
  assert.doesNotMatch(explainWait([]), /Check the uplink/);
  assert.match(explainWait([{ kind: "no_echo" }]), /Check the uplink/);
});
