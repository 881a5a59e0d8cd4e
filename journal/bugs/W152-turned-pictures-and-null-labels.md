# W152: pictures were turned or blank, and a null label became a number

**Found by** a model tester, at bfd5146d.

**How it showed.** A Pillow image lost its EXIF orientation, a PNG of 16 bits ranked as a white one, and the `DataLoader` gave the least integer for a null.

**Cause.** The client and the server each called `convert("RGB")`, which cuts at 255 and drops transparency. NumPy made a null a NaN, which PyTorch cast.

**Fix.** Both use one function, `as_seen`, which turns, scales and puts a picture on white. `Clips` refuses a column with nulls or uneven lists.

**Cost.** Missing values must be filled before training. An opened photo whose PNG is over 5 MiB is sent as a JPEG.

**Tests.** `tests/test_encoder_inputs.py`, and `test_the_dataset_refuses_what_a_tensor_would_make_up` in `tests/client/test_mining.py`.
