//go:build !unix

package archive

// onlyFolder is not needed where no pipe has a name in a folder.
const onlyFolder = 0
