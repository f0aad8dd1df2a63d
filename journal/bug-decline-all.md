# Decline all declined unseen questions

**Found by** a model that tested 0.4.0 in a browser.

**How it showed.** A question that arrived while the confirmation was open was declined with the listed ones.

**Cause.** The request named no questions.

**Fix.** The page sends the IDs that it listed.

**Test.** `decline_all_spares_a_question_that_the_operator_has_not_seen`.
