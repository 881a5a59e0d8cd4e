# H80: open

**Found by** a model tester, at bfd5146d.

**How it shows.** One request aborts nodes: `min` and `max` of long texts, or a window by a long text. So do pictures that wait for an encoder.

**Test.** No test is expected to fail for this yet.
