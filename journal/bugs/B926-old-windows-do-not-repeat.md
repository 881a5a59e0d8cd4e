# B926: some exports of 0.6.0 do not repeat, and the error was untrue

**Found by** a model tester, at 79f52bf0.

**How it showed.** A mined set of 0.6.0 with a window on a float column has 936 rows. Its repeat has 988, and was refused as if the index had been rebuilt or the file edited.

**Cause.** The fix of W605 gives the edge frames that 0.6.0 lost, and a file does not record the rule for edges.

**Fix.** The old rows were a wrong answer, so the repeat is still refused. The error names this cause too, and the changelog warns of it.

**Test.** None was added for the message.
