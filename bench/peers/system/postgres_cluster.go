package system

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"

	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/load"
)

// postgresFlags make a commit wait for the primary's disk and one standby's: a majority.
var postgresFlags = []string{
	"--synchronous_standby_names=ANY 1 (n1,n2)", "--synchronous_commit=on", "--fsync=on",
	"--listen_addresses=127.0.0.1", "--unix_socket_directories=", "--dynamic_shared_memory_type=mmap",
	"--shared_buffers=2GB", "--wal_buffers=64MB", "--max_wal_size=8GB", "--wal_keep_size=2GB", "--max_connections=600",
	// Plans are made once, while the tables are still empty and batches seem small.
	"--plan_cache_mode=force_generic_plan", "--enable_seqscan=off", "--enable_nestloop=off", "--jit=off",
}

// postgresBin finds the server's programs, which Debian and Red Hat keep off the PATH.
func postgresBin() (dir string, found bool) {
	if initdb, err := exec.LookPath("initdb"); err == nil {
		if initdb, err = filepath.EvalSymlinks(initdb); err == nil {
			return filepath.Dir(initdb), true
		}
	}
	for _, pattern := range []string{"/usr/lib/postgresql/*/bin/initdb", "/usr/pgsql-*/bin/initdb"} {
		if paths, _ := filepath.Glob(pattern); len(paths) > 0 {
			return filepath.Dir(paths[len(paths)-1]), true
		}
	}
	return "", false
}

func installPostgres(ctx context.Context) error {
	if _, found := postgresBin(); found {
		return nil
	}
	if _, err := exec.LookPath("apt-get"); err != nil || os.Geteuid() != 0 {
		return errors.New("its server is not installed: install it (on Debian, apt-get install postgresql), or put initdb on the PATH")
	}
	fmt.Fprintln(os.Stderr, "installing PostgreSQL with apt-get")
	for _, args := range [][]string{{"update"}, {"install", "--yes", "--no-install-recommends", "postgresql"}} {
		apt := exec.CommandContext(ctx, "apt-get", args...)
		apt.Env = append(os.Environ(), "DEBIAN_FRONTEND=noninteractive")
		apt.Stdout, apt.Stderr = os.Stderr, os.Stderr
		if err := apt.Run(); err != nil {
			return fmt.Errorf("apt-get %s: %w", args[0], err)
		}
	}
	return nil
}

func startPostgres(ctx context.Context, trial Trial, servers *host.Servers) (load.Client, error) {
	bin, _ := postgresBin()
	servers.Signal = syscall.SIGQUIT // An immediate shutdown, which frees the shared memory.
	dirs, err := initPostgres(ctx, bin, trial, servers)
	if err != nil {
		return nil, err
	}
	addresses, err := host.Addresses(replicas)
	if err != nil {
		return nil, err
	}
	primary := "postgres://compare@" + addresses[0] + "/postgres?sslmode=disable"
	var control *pgx.Conn
	for i, address := range addresses {
		name := fmt.Sprint("n", i)
		_, port, _ := net.SplitHostPort(address)
		args := append([]string{"-D", dirs[i], "-p", port, "--cluster_name=" + name, "--primary_conninfo=" + primary}, postgresFlags...)
		if trial.Memory > 0 {
			args = append(args, fmt.Sprintf("--shared_buffers=%dkB", trial.Memory/4>>10), "--wal_buffers=16MB", "--max_wal_size=4GB")
		}
		if err := servers.Start(ctx, name, filepath.Join(bin, "postgres"), append(args, trial.Settings.serverFlags()...)...); err != nil {
			return nil, err
		}
		// A standby that finds no primary waits for seconds before it tries again.
		if i == 0 {
			err := servers.Await(ctx, func(ctx context.Context) (err error) {
				control, err = pgx.Connect(ctx, primary)
				return err
			})
			if err != nil {
				return nil, err
			}
		}
	}
	if err := servers.Await(ctx, func(context.Context) error { return checkStandbys(ctx, control) }); err != nil {
		return nil, err
	}
	return newPostgresClient(ctx, control, trial.Settings)
}

// initPostgres makes and fills the primary's directory, and copies it for the standbys.
func initPostgres(ctx context.Context, bin string, trial Trial, servers *host.Servers) (dirs []string, _ error) {
	disks := trial.Disks
	if disks == nil {
		disks = slices.Repeat([]string{trial.Dir}, replicas)
	}
	if os.Geteuid() == 0 {
		// PostgreSQL refuses to run as root.
		nobody, err := user.Lookup("nobody")
		if err != nil {
			return nil, err
		}
		uid, _ := strconv.Atoi(nobody.Uid)
		gid, _ := strconv.Atoi(nobody.Gid)
		servers.User = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		for _, disk := range disks {
			if err := os.Chown(disk, uid, gid); err != nil {
				return nil, err
			}
		}
	}
	for i, disk := range disks {
		dirs = append(dirs, filepath.Join(disk, fmt.Sprint("n", i)))
	}
	for _, step := range [][]string{
		{filepath.Join(bin, "initdb"), "--no-sync", "--auth=trust", "--username=compare", "--locale=C", dirs[0]},
		{filepath.Join(bin, "postgres"), "--single", "-F", "-D", dirs[0], "--maintenance_work_mem=1GB", "--exit_on_error=on", "postgres"},
		{"cp", "-a", dirs[0], dirs[1]},
		{"cp", "-a", dirs[0], dirs[2]},
		{"touch", dirs[1] + "/standby.signal", dirs[2] + "/standby.signal"},
		// What the kernel has cached so far would not count against the servers' memory.
		append([]string{"sh", "-c", `find "$@" -type f -size +1M -exec dd of={} oflag=nocache conv=notrunc,fdatasync count=0 \;`, "sh"}, dirs...),
	} {
		cmd := servers.Command(ctx, step[0], step[1:]...)
		cmd.Stdin = strings.NewReader(fmt.Sprintf(postgresSchema, load.Scatter, load.FirstParcel, int(load.FirstParcel)+trial.Aged-1))
		if output, err := cmd.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("%s: %w: %s", strings.Join(step, " "), err, output)
		}
	}
	return dirs, nil
}

func checkStandbys(ctx context.Context, primary *pgx.Conn) error {
	var standbys int
	err := primary.QueryRow(ctx, `SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'`).Scan(&standbys)
	if err == nil && standbys != replicas-1 {
		return fmt.Errorf("%d synchronous standbys are connected", standbys)
	}
	return err
}
