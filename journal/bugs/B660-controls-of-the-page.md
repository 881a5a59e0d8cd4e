# B660: controls of the web page could not work, and its errors marked the wrong box

**Found by** a model tester, in release 0.6.0.

**How it showed.** *More like this* on a clip always ended in an error. *Search the newest snapshot* was offered where it changed nothing, and not after a commit to a joined table.
Every mistake about clips marked the steps, and a wrong joined field was blamed on *Columns*. On a phone, the reason for no hits lay below the screen. Narrow boxes cut off their hints.

**Cause.** Clips, joins and `since` were added to the form, but not to the code around it. The API names only `clips` as the part at fault when two parts do not go together.

**Fix.** A clip has no buttons for examples. The page checks what goes with clips itself, and names the box to change, as the node now does with `clips.within`. An error opens the section of its box.
The newest snapshot is offered when any table that was read has one, and not for an error that it would repeat. Without hits, the page scrolls to the reason. The boxes grow with the window.

**Test.** `tests/web/test_mistakes.py`.
