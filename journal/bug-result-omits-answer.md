# A published result omitted a counted answer

**Found by.** A model that wrote none of the code, on real stations.

**How it showed.** A successor missed the publication and counted its own answer. The campuses returned the result, which then lacked that answer for good.

**Cause.** The result was computed again only when the answers changed.

**Fix.** An offered result has it computed again too.

**Tests.** `published_result_includes_the_answer_of_a_successor_that_missed_it`.
