# A node kept an old catalog

**Symptom.** In a simulation with two regions, 58 of 274 traced viewers did not probe their downlink once in 80 s. The eastern Wi-Fi phones had a bitrate ratio of 0.57.

**Cause, from reading.** A viewer does not probe while its limit's bitrate is unknown. The bitrates become known at 4 s, one rendition after another, and each change made a description
for every rendition. A node gets the log from two upstream nodes, and only blocks order its entries. So the second copy of an older description counted as new, and the next block
could arrive before the second copy of the newest. The old catalog then stayed in force until the next epoch.

**Fix.** The sealer sends at most one description between two blocks, and a replay omits replaced ones. A change of the catalog now waits for the next block, up to 170 ms.
The symptom has not recurred in the later runs, but some runs before the fix lacked it too. `changes_of_the_catalog_between_two_blocks_share_one_description` tests the sealer's rule.
