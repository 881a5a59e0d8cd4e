# B752: the web page opened a video at another time

**Found by** a model tester, in release 0.6.0.

**How it showed.** A counter of steps named `t` was taken for seconds. A `timestamp` since 1970 hid a `video_offset` beside it.

**Cause.** The page knew a name that the manual does not list, and tried only the first column whose name fitted.

**Fix.** It knows no column `t`, and tries each fitting column until one can be a time in a video.

**Test.** `test_a_video_opens_by_the_first_number_that_is_a_time_in_it` in `tests/web/test_mistakes.py`.
