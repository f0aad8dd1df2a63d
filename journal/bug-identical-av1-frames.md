# The checker confused identical AV1 frames

**Found by** a model that traced a listed `frame_integrity` failure: AV1 screen frames seemed to decode to different pixels at two observers. No station had shown a wrong picture.

**Cause.** The checker found the frame of a decoded picture by its hash, among the outputs of up to 200 ms later. AV1 frames that change nothing are identical, so some observers' pictures went to a later frame.

**Fix.** The RTP output's frames were already paired with the log in order. A picture now belongs to the frame with its arrival time, and one without such a frame is a violation.

**Test.** `frames_with_equal_bytes_are_compared_each_with_its_own_pixels`: two such frames pass, and the first fails if it has the second's pixels.
