# B660: controls of the page

**Found by** a model tester, in release 0.6.0.

**How it showed.** Some controls of the web page cannot work on clips, and some of its errors mark the wrong box.

It is open.
