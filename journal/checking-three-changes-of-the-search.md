# Checking three changes of the search

A change to what a search reads needs a tester who makes new shapes against it. Three had none: [H452](bugs/H452-one-freak-cell-costs-seconds.md), and [the forecast and the deep probe](lists-and-probes-at-a-billion.md#the-forecast).
A model that had not written them tried 0924171f. It found [W580](bugs/W580-faint-glimpses-of-the-querys-scene.md).
