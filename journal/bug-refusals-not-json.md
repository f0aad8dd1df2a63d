# Some refusals were plain text

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** An invalid path or query parameter was refused without `{"error"}`.

**Cause.** axum's extractors answer in text.

**Fix.** One layer of both routers converts those answers, which also covers later routes.

**Test.** `invalid_path_and_query_parameters_are_refused_in_json`.
