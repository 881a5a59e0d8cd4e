# W950: faint glimpses are missed beside a complex motion

**Found by** a model tester, at 5f7b4894. Release 0.6.0 has it too. It is open, and a twin of [W811](W811-glimpses-beside-a-moving-arm.md) and [W870](W870-glimpses-without-a-closer-look.md).

**How it shows.** 400,000 frames of 768 dimensions come from 60 stations, with a smooth motion of rank 24. In one episode in twenty, another station shows at 16% for three frames.
A search like five frames of one station, among the others, had a recall of 0.922, 0.930 and 0.943 on three seeds. Without the glimpses it had 0.989, and without the motion 1.

**Likely cause.** The searches that end in the scan of hidden rows have a recall of 1, but only 9 to 17% do. The motion fills the marks, so few lean beyond chance, and `misses_glimpses` is false. That was read and not traced, and no fix has been tried.

**Test.** `test_faint_glimpses_beside_a_motion_of_many_joints` in `tests/test_two_kinds_of_scene.py` is expected to fail.
