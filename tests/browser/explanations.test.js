/** @file The sentences that the console derives from the station's state. */

import assert from "node:assert/strict";
import { it } from "node:test";

import { explainFloor } from "../../crates/lectern-console/client/ui/explanations.js";

it("asks a suspended speaker to check the uplink only when the station reports a missing echo", () => {
  const explainSuspension = (problems) => {
    const state = { own: { can_transmit: true, floor: "suspended" }, problems };
    return explainFloor({ isConnected: true, isFloorRequested: true, state }).detail;
  };
  assert.doesNotMatch(explainSuspension([]), /Check the uplink/);
  assert.match(explainSuspension([{ kind: "no_echo" }]), /Check the uplink/);
});
