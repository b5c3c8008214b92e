# Two procedures for a SQLite store omitted a step

Found by a model tester, who followed the manual.

- `sqlite3 PATH ".restore FILE"` as root, after the damaged file was moved away, created a file that the service could not write. The manual now says to run it as the splitters' user.
- Deleting the store and the spools left `PATH.groups` and `PATH.reports`, so the new match 1 had the old figures, and a drained group started drained. The manual now names both files.

Only the procedures changed, so the project has no test of them.
