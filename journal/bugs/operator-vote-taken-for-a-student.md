# The operator's vote was taken for a student's

**Found by** a model that used 0.4.0.

**How it showed.** After the operator and two students had voted, the console listed one unsent vote.

**Cause.** Any answer that equalled the students' sum counted as that sum, so that scripts could send it.

**Fix.** Only a request that sends the sum marks the votes as sent.

**Test.** `operator_s_vote_sends_no_student_s_vote_for_the_same_option`.
