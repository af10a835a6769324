// Package bugs shows that the tests can fail. Its text files list small edits that
// each remove a guard, in one file for each part of the product.
// An ordinary test checks that every edit still applies, and
// ../plant.sh builds each one and expects it to be caught.
//
// A bug is these lines, and a line that starts with # is a comment:
//
//	bug NAME
//	in FILE               then, as often as needed:
//	- text in the file    the first place that has it
//	+ what takes its place
//	test ./PACKAGE TEST   that catches it; without this line, the simulation must
//	sim FLAG              of that simulation, such as --amend
package bugs
