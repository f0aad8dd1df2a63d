# A power cut left the files of a closed deck on the disk

A model that tested release 0.4.0 from outside found it.

- **Symptom.** After a power cut just after `DELETE /api/deck`, the deck's directory was still there. It was not restored.
- **Cause.** Only the removal of the position was synchronized.
- **Fix.** The state directory is synchronized after the deck's directory is removed.
- **Test.** None. The fix was not run through a power cut.
