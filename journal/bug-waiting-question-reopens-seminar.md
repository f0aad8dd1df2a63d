# One unconfirmed question reopened a whole seminar

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A speaker without a downlink asked a question, which arrived. After the seminar had expired it sent the question again, and every station showed the old queue, replies and poll.

**Cause.** Any listed question of the expired seminar counted as proof that it had continued.

**Fix.** It does not while the presenter names that seminar as its predecessor. The question itself joins the next seminar, since its asker cannot know that it arrived.

**Tests.** `question_of_a_speaker_without_a_downlink_reopens_no_seminar`.
