# After a rotation, a start from an old disk disbelieved the later copy that it was reading

Found by an independent tester, a model: `operator2`, find 7, `rotation-condemns-a-later-copy.py`. Release 0.14.0 has it too.

**How it showed.** The loader and two holders were lost, the credentials were rotated, and a backup was restored. `recover` exited with 0, and 20 keys that the last holder had were gone.

**Cause.** A later log under an earlier key is distrusted once the loader's own copy is sealed with the present key. The start's own promise sealed the backup with that key, as did each page that it copied.

**Fix.** A start leaves the own copy's seal as it is. Only a term that has begun seals it anew.

**Test.** `test_an_old_disk_that_is_being_filled_does_not_condemn_the_copies_of_an_earlier_key`.

**Cost.** None. The loader never verifies its own seal, and reads only which key made it.
