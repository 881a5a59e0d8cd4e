# W92: low recall where one large dimension differs from frame to frame (open)

**Found by** a model tester, on real processes. Release 0.4.0 has it too.

**How it shows.** The table has 600,000 frames of video with 128 dimensions, under `cosine`. One dimension is eight times as long as all others together, and differs by a fifth from frame to frame.
A query that adds a faint prompt to the table's mean has a recall of 0.78 to 0.89 on three tables. With that dimension constant, it is 0.99.
On one of those tables, 0.4.0 had 0.90, and the closer look had 0.999 before the upgrade had built the marks.

**Cause.** Not known. The queries that miss rows stop after about 480 cells and 100,000 marks.

**Test.** `test_a_prompt_that_is_added_to_the_mean_finds_its_rows`.
