# The tests of mounts never ended on two cores

**Found by** a model, which ran `scripts/test real-time` from a fresh clone on two cores.

**How it showed.** Two tests of `tests/station/mounts.rs` ran for 17 minutes, until they were ended, and used no CPU.

**Cause.** Each reserved one core and ran itself again in a mount namespace, where it reserved a second one. Two parents held both cores, and each waited for its child.

**Fix.** Only the child reserves.

**Test.** `taskset -c 0,1 cargo test --release --test station mounts::`. No test in CI runs on two cores.
