# A video's URL served a later video

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** After a damaged recording was restored and exported again, the first URL served other bytes.

**Cause.** The revision was the recordings' byte count.

**Fix.** It comes from the video file's write time and length, and is checked again on the open file. An outdated video is now also deleted only once a whole one replaces it.

**Test.** `video_of_0_2_0_is_served_until_its_seminar_grows`, `outdated_video_outlasts_a_failed_export`.
