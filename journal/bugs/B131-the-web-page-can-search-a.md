# B131: open

**Found by** a model tester, at bfd5146d.

**How it shows.** The web page can search a transparent picture on black, call the encoder again for a facet, and move to a newer snapshot while it loads.

**Test.** No test is expected to fail for this yet.
