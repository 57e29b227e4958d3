# A force kept a folder of release 0.4 from labelling itself

## Found by

An independent check of the upgrade (a model), which forced a majority on a folder that release 0.4.0 had just left.

## How it showed

After `force-majority`, even one that was refused for lack of `--lost`, the voter waited with "has no label. If its disk isn't mounted, mount it".
The refusal also named the log as `/proc/self/fd/6`.

## Cause

A folder labels itself only while its record has an earlier format. The force raised that format first. The path was the open descriptor's.

## Fix

The force lets the folder label itself before it saves the record, and its errors name the real folder. A copy from release 0.4 therefore
needs `format --restored` before a force, like any other copy.

The test is `an_earlier_releases_folder_labels_itself_even_if_a_force_comes_first`.
