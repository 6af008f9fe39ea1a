package limit

import "syscall"

// Files shares out a process's file descriptors, so that neither clients nor tables take those that the logs and the peers need.
type Files struct{ Clients, Tables int }

// OpenFiles returns the shares of this process.
func OpenFiles() Files {
	files := syscall.Rlimit{Cur: 1 << 10}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for a wrong argument.
	return shareFiles(int(min(files.Cur, 1<<22)))
}

func shareFiles(all int) Files {
	const mostClients, rest = 100_000, 1024
	clients := min(max(all-rest-max(all/8, rest), all/2), mostClients)
	return Files{Clients: clients, Tables: min(all-clients-min(rest, all/4), all/4)}
}
