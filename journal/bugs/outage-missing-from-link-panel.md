# Link showed 0.0% after a cut of 20 s

**Cause.** The station left gaps of over 150 audio frames out of its count, so that an outage would not trigger the offer of a longer delay, and the panel showed the same figure.
Lost packets are counted when the next one arrives, so the chart put all 20 s into one bar.

**Fix.** Outages have their own count, which the panel adds and the offer ignores. A restarted sender's random index is told from an outage by the capture times.
The chart spreads a fade's packets over the length that the station reports. Inferring that from empty seconds would have charted an idle channel as lost.
Sound of a speaker who left during the outage is still not counted, because no packet says how much there was.

**Test.** `tests/browser/outages.test.js`.
