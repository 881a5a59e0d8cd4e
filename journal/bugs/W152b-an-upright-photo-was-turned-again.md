# W152b: a Pillow photo that was already upright was turned again

**Found by** a model tester, after the first fixes to bfd5146d.

**How it showed.** A photo that the program had turned upright with `rotate` was searched on its side. It was seen once, and had no script.

**Cause.** Pillow passes a file's EXIF on to every image made from it, and the fix of W152 applied that orientation to any image.

**Fix.** An image that was opened from a file is turned as before. For one made from it, the size that the camera recorded shows whether a quarter turn has been made. Where nothing shows it, the client refuses, and names `ImageOps.exif_transpose`.

**Cost.** A program that resizes or crops a photo with an orientation must first call that function. So must one that converts a photo whose EXIF has no size, or another orientation than a quarter turn. The changelog says so.

**Test.** `test_a_photo_that_was_turned_upright_is_not_turned_again` in `tests/test_encoder_inputs.py`.
