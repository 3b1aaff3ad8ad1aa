"""Everything that the case scripts share; see ../README.md.

Each area's directory has a symbolic link to this package, so a script needs no search path.
"""
