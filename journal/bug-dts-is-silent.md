# DTS and TrueHD in MPEG-TS were silent

**Found by** a model that tested the inputs with real encoders.

**How it showed.** A UDP input or a clip with either codec had the level 0.

**Cause.** Their stream types name a codec only in a program that is registered as Blu-ray, and ffmpeg's multiplexer does not write that. Its decoder then guesses from the data, of which the station lets it probe only 32 bytes.

**Fix.** The station adds that registration to the tables that it writes for ffmpeg. Probing 64 KiB works too, but would delay the start of every input.

**Test.** `dts_and_truehd_in_a_transport_stream_are_audible` in `crates/lectern-ingest/tests/sources`.
