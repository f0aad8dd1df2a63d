# Damaged recordings were exported without a warning

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A file cut in half gave half a video, and a zeroed sector in a slide garbled 60 of 210 frames, both with exit 0 and no message.

**Cause.** Damage that no cluster followed passed for an incomplete last write. Frames had no checksum, and decoding errors were ignored.

**Fix.** A finished file must reach its index, and an unfinished one must come within 2 s of its header's duration. Each part has a CRC-32, at 14 bytes a part. It is in a `Void` element, because 0.4.0 takes Matroska's CRC-32 element for damage. In older files a run of zeros in H.264, or an error of the decoder, gives the warning. The first version kept the frame in which the damage began, and that frame was garbled.

**Test.** `randomly_damaged_recording_is_exported_whole_or_with_a_warning`, `no_changed_byte_alters_a_frame_or_an_event_unreported`.

A model that tested this fix found that an intact copy from a backup was skipped beside its damaged original, because the shorter name won. Of two copies of one size, the catalog now takes the one that is whole
(`intact_copy_is_used_in_place_of_its_damaged_original`).
