# The export of a 0.2.0 recording cut the slides shown without sound

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** 77 s with 16 slides became 17 s with 5, and "1 min 5 s lost in outages".

**Cause.** Outages in such a file were the gaps in its sound and camera.

**Fix.** A gap in which a new picture of the screen arrived is no outage. The video now has all 16 slides.

**Test.** `pause_in_the_audio_of_0_2_0_is_an_outage_only_without_a_new_slide`.
