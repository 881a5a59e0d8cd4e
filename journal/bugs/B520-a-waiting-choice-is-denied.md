# B520: `bind` and `doctor` denied a choice that waited for the upgrade

**Found by** a model that followed the changelog's steps. No release has it.

**How it showed.** The first step is `index commits TABLE on` and then `index bind TABLE --add`. The second command answered that lakepin makes no commits to the table, and advised to run the first. `doctor` said the like. The choice held all the same.

**Cause.** Beside an earlier release's indexers, a choice waits in a file of its own, and both commands read only the registry.

**Fix.** They name the choice that waits. `index status` refers to `doctor`, whose warnings on tags and expiry still describe the table without the choice.

**Test.** `test_bind_and_doctor_tell_of_a_choice_that_waits`.
