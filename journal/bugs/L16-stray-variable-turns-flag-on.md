# L16: a stray variable released a kept tag

**Found by** a model tester of the operator's tools, at release 0.3.0.

**How it showed.** With `LAKEPIN_RELEASE=0.3.0` in the environment, `lakepin keep TABLE NAME` removed the tag. `LAKEPIN_FORCE="false"`, with its quotes, forced a drop.

**Cause.** Every value but a few spellings of false turned a flag on.

**Fix.** A value must spell true or false, and any other is refused.

**Replaced.** Since [W227](W227-variables-change-commands.md), no switch has a variable at all.

**Twins.** One function gives all flags their variables, so the fix covers `--delete` too.

**Cost.** An environment with such a value must be cleaned up.

**Tests.** `test_a_stray_value_turns_no_flag_on` in `tests/test_own_table.py`.
