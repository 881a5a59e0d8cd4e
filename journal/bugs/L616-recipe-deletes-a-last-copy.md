# L616: recipe deletes a last copy

**Found by** a model tester, in release 0.6.0.

**How it showed.** Beside another job that deletes, the recipe for duplicates can delete a frame's last copy.

It is open.
