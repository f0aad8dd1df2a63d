# A timestamp in ffmpeg's index overflowed

**Found by** a model's run of `.ci/run`: the fuzz target `ingest` panicked within its 20 s. The same commit had passed CI.

**Cause.** `IndexEntry::parse` accepted 2⁴⁷ ticks and multiplied them by 10⁶ in 64 bits. CI hit it only at times, because a run that is bounded by time
executes more inputs on a faster host.

**Fix.** The product has 128 bits. `fuzz/run` now executes a fixed count of inputs for each target, from an empty corpus and without address randomization. Two short runs of each of the nine
targets with those options left identical corpora. Each count is above what one core executed in 20 s, by the rate of those runs. `fuzz/run SECONDS` searches with a new seed.

**Test.** `largest_timestamp_is_converted_without_an_overflow`. The fuzzer's input no longer panics.
