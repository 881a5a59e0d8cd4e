# B125: reports passed a lost tag and a refused version

**Part of the code that this entry describes has been deleted.** lakepin now commits [only by consent](../commits-by-consent.md).

**Found by** a model tester, at bfd5146d.

| How it showed | Cause | Fix |
|---|---|---|
| A tag that a restore had taken was reported only once its snapshot had expired | A name counted as lost only together with its snapshot | It is lost as soon as its tag is gone |
| `index status`, `keep --list` and `doctor` passed a version that nodes refuse | They did not judge the folders of its files | They do, with the command's own `--allow-location` |
| One 503 made `doctor` leave its trial tag for good | It read the table between its two commits, and knew only its own tag | It goes by the first commit's reply, and removes the tags of earlier trials too |

**Cost.** A kept tag that you remove with an engine is reported until `keep --release` forgets it. `keep --list` and `doctor` read one root for each kept name.

**Tests.** `tests/changes/test_lost_names.py` and `test_it_removes_the_trial_tag_that_an_earlier_run_has_left`.
