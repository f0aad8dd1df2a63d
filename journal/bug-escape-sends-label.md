# Esc broadcast an area's label

**Found by** a model that tested 0.4.0 from outside.

**How it showed.** A label that was cancelled with Esc appeared at every campus.

**Cause.** Esc moved the focus, and the field saves when it loses that.

**Fix.** Esc first restores the saved label.

**Test.** "sends no label that Esc cancels" in `tests/browser/sources.test.js`.
