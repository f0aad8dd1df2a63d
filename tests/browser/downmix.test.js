/** @file The capture worklet's mix to mono, without a browser. */

import assert from "node:assert/strict";
import { it } from "node:test";

let Processor;
Object.assign(globalThis, { AudioWorkletProcessor: class {}, registerProcessor: (_, type) => (Processor = type) });
await import("../../crates/lectern-console/client/capture/microphone-worklet.js");

for (const gains of [[1], [1, 1], [1, -1], [0, 0, 1], [0, 0, 1, 0, 0], [0, 0, 1, 1, 0, 0, 0, 0]]) {
  it(`keeps the level of a tone whose channels have the gains ${gains}`, () => {
    let peak;
    const port = { postMessage: (block) => (peak = Math.max(...block)) };
    const processor = Object.assign(new Processor(), { port });
    const channels = gains.map((gain) =>
      new Float32Array(128).map((_, index) => gain * Math.sin((index * Math.PI) / 8)),
    );
    for (let index = 0; index < 8; index++) processor.process([channels]);
    assert.equal(peak, 1);
  });
}
