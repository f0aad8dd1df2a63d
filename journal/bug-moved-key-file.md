# Moving the key file hid all stored state

**Found by** two models that tested 0.4.0 from outside.

**How it showed.** After the key file moved, or its symbolic link was repointed in a key change, the station started empty and listed no problem.

**Cause.** The subdirectory was named after the station's name and the key file's resolved path.

**Fix.** Alias files lead to the subdirectory from the name with each key, and from the name with the path as configured. The name alone would not do, because two networks on one host may use one name and one state directory. The aliases are written at the first start of this version, so move the key file only after that.

A saved deck is outside that subdirectory and was still lost, so its position now lists the aliases too.

**Test.** `state_outlasts_a_move_and_a_replacement_of_the_key_file_but_is_not_another_networks` and `deck_is_restored_after_a_move_of_the_key_file_but_not_in_another_network` fail on 0.4.0.
