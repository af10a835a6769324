# A pulse could state more room than one can write

`FuzzParseSliced` found that a count of 2^31 names or more was read, and written back as another. It is now refused, and that input is among the target's seeds.
