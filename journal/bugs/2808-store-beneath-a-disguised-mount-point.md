# 2808. A store was still made beneath some disks that were not mounted

## How it showed
An independent check of [2804](2804-store-beneath-its-mount-point.md) found three ways: fstab names the mount point through a link, the name has a letter outside ASCII, or the unit's `ReadWritePaths` binds the mount point over itself.

## Cause
The check compared `findmnt`'s text with a canonical path, and took any mount there for the disk's.

## Fix
It decodes the names, resolves fstab's, and does not count a directory that is bound over itself.

## Test
`nor_behind_a_link_an_escaped_name_or_a_directory_that_is_bound_over_itself`.
