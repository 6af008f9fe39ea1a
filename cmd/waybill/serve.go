package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	profiler "runtime/pprof"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/control/balancer"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/node"
	"github.com/parcelwise/waybill/internal/transport/server"
)

type serveCommand struct {
	node                                 node.Config
	founders, memory, retainedLog, certs string
	hostNames                            []string
	insecure                             bool
	log                                  logFlags
}

func newServeCommand() *cobra.Command {
	var s serveCommand
	cmd := &cobra.Command{
		Use:   "serve --name NAME --dir DIR (--founders NAME=HOST:PORT,... | --join HOST:PORT)",
		Short: "Run one node",
		Long: "Run one node. It listens on four ports: clients use the one in --listen, other nodes\n" +
			"the next, and the catalog the two after that.\n\n" +
			"The same command line starts the node again, also on an empty or old directory.\n" +
			"A new cluster starts only when `waybill init` is run.",
		Args: exactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := s.parse(); err != nil {
				return usageError(cmd, err)
			}
			return s.log.lastWords(s.node.Logger, s.runOrRestart(cmd.Context()))
		},
	}
	flags, who := cmd.Flags(), &s.node.Catalog
	flags.SortFlags = false
	flags.StringVar(&who.Name, "name", "", "this node's name")
	flags.StringVar(&s.node.Dir, "dir", "", "this node's directory")
	flags.StringVar(&s.node.RunDir, "run-dir", "", "a `folder` in memory that outlasts the process, by which a restart is told from a reboot (default: one in /dev/shm)")
	flags.StringVar(&who.Listen, "listen", "127.0.0.1:7400", "the address to listen on for clients")
	flags.StringVar(&who.Advertise, "advertise", "", "the address by which others reach --listen (default --listen)")
	flags.StringVar(&who.Zone, "zone", "", "what fails together with this node; a shard's replicas go to different zones")
	flags.StringVar(&s.founders, "founders", "", "all the nodes that start a new cluster, this one included")
	flags.StringVar(&who.Join, "join", "", "any node of the cluster to join, unless --founders lists this node")
	who.Settings = cluster.DefaultSettings()
	flags.IntVar(&who.Settings.Shards, "shards", who.Settings.Shards, "the number of shards of a new cluster, which can never change")
	flags.DurationVar(&who.Settings.Window, "window", who.Settings.Window, "how long a new cluster answers a retry with its original result")
	addOptionFlags(flags, &who.Settings)
	flags.StringVar(&s.memory, "memory", "", "the memory budget (default 2GiB, or half of the container's limit if that is less)")
	flags.StringVar(&s.retainedLog, "retained-log", "", "most disk that the long log may take, such as 500GiB (default a fifth of the disk)")
	flags.DurationVar(&s.node.Balancer.ReplaceAfter, "replace-after", balancer.DefaultReplaceAfter, "how long a node may be silent before its replicas are rebuilt elsewhere")
	flags.IntVar(&s.node.Balancer.MovesPerNode, "moves-per-node", balancer.DefaultMovesPerNode, "how many shards the balancer has one node send and receive at a time")
	// TLS and tokens keep strangers out, for about 9% more CPU (journal/runs/one-machine.md). They are off only
	// because they need keys. Turn them on for any address but loopback: journal/security.md.
	flags.StringVar(&s.certs, "certs", "", "this node's `directory` from \"waybill certs\", which turns on TLS and tokens")
	// This spares the keys and that CPU. It is off because anyone who reaches the port could then read and write
	// everything. It is for trials on a network of your own: journal/security.md.
	flags.BoolVar(&s.insecure, "insecure", false, "allow addresses other than loopback without TLS")
	// Other names are refused because a web page could point one at the node, and write through its reader's
	// browser. List those of a proxy or a load balancer: journal/port-bugs.md.
	flags.StringSliceVar(&s.hostNames, "host-names", nil, "without TLS, other DNS `names` than --advertise under which HTTP/JSON is served")
	// It is empty by default because only an operator knows that a silent node is not merely late: journal/upgrades.md.
	flags.StringSliceVar(&who.UpgradeWithout, "upgrade-without", nil, "the `names` of dead nodes that an upgrade from an earlier version should not wait for")
	// A node spends each saving of CPU on shorter waits, which hides the saving. A fixed delay shows it. It is off because
	// a light load would wait for nothing. Turn it on only to compare what two builds cost: journal/switches.md.
	flags.DurationVar(&s.node.FixedDelay, "fixed-delay", 0, "for benchmarks: always let writes wait this long for others, up to 100ms (default: as the load needs)")
	s.log.register(cmd)
	return cmd
}

func (s *serveCommand) parse() (err error) {
	who := &s.node.Catalog
	if who.Name == "" || s.node.Dir == "" {
		return errors.New("--name and --dir are required")
	}
	if who.Founders, err = catalog.ParseFounders(s.founders); err != nil {
		return fmt.Errorf("--founders: %w", err)
	}
	if len(who.Founders) > 0 && who.Join != "" {
		// Nodes that are stamped from one template share their flags, and only the name tells a founder.
		if slices.ContainsFunc(who.Founders, func(f catalog.Founder) bool { return f.Name == who.Name }) {
			who.Join = ""
		} else {
			who.Founders = nil
		}
	}
	if len(who.Founders) == 0 && who.Join == "" {
		return errors.New("give either --founders, to start a new cluster, or --join with any node of a running one")
	}
	if s.node.Balancer.ReplaceAfter <= 0 || s.node.Balancer.MovesPerNode <= 0 {
		return errors.New("--replace-after and --moves-per-node must be more than 0")
	}
	if s.node.FixedDelay < 0 || s.node.FixedDelay > 100*time.Millisecond {
		return errors.New("--fixed-delay must be from 0 to 100ms")
	}
	allowed := memoryLimit(os.DirFS("/"))
	memory, err := memoryBudget(s.memory, allowed)
	if err != nil {
		return err
	}
	s.node.Memory = int64(memory)
	if s.retainedLog != "" {
		size, err := humanize.ParseBytes(s.retainedLog)
		if err != nil {
			return errors.New("--retained-log must be a size, such as 1GiB")
		}
		s.node.RetainedLog = &size
	}
	address, err := net.ResolveTCPAddr("tcp", who.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if s.certs != "" {
		if s.node.Credentials, err = pki.Load(s.certs, who.Name); err != nil {
			return err
		}
	} else if !address.IP.IsLoopback() && !s.insecure {
		return fmt.Errorf("anyone who can reach %s could read and write everything: "+
			"give --certs (see `waybill certs`), or --insecure to accept that", who.Listen)
	}
	logger, err := s.log.logger()
	if err != nil {
		return err
	}
	s.node.Logger = logger.With("node", who.Name)
	slog.SetDefault(s.node.Logger) // for libraries that use package log
	if memory > allowed {
		s.node.Logger.Warn("--memory is more than the container allows, so the kernel may kill this node", "memory", humanize.IBytes(memory), "limit", humanize.IBytes(allowed))
	}
	s.node.Version = thisBuild().Version
	who.Logger, s.node.Balancer.Logger = s.node.Logger, s.node.Logger
	return nil
}

// restarted is set in the environment of a process that has replaced a failed one. It is "true" if that was starved of room.
const restarted = "WAYBILL_RESTARTED"

// runOrRestart replaces the process when the node fails. After a disk error
// nothing in memory can be trusted to match the disk, and recovery is the one
// path that is built for that. Peers see the connections close and fail over at once.
func (s *serveCommand) runOrRestart(ctx context.Context) error {
	if os.Getenv(restarted) != "" {
		// A disk that stays full must not make the node spin.
		time.Sleep(time.Second)
		// The failed process's catalog member has ended by now, and is this one's to reap.
		_, _ = syscall.Wait4(-1, nil, syscall.WNOHANG, nil)
	}
	s.node.AwaitRoom = os.Getenv(restarted) == "true"
	err := s.run(ctx)
	switch {
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return nil
	case ctx.Err() != nil || !errors.As(err, &node.Failure{}):
		return err
	}
	s.node.Logger.Error("the node failed, and will start again", "error", err)
	binary, lookUpErr := os.Executable()
	if lookUpErr != nil {
		return errors.Join(err, lookUpErr)
	}
	// A profiler's signal would outlive the exec, and kill the program before it had set its handlers.
	profiler.StopCPUProfile()
	s.log.out.Flush()
	starved := fmt.Sprint(errors.Is(err, node.ErrStarved))
	return errors.Join(err, os.Setenv(restarted, starved), syscall.Exec(binary, os.Args, os.Environ()))
}

func (s *serveCommand) run(ctx context.Context) error {
	s.node.Logger.Info("starting", "version", thisBuild().Version, "listen", s.node.Catalog.Listen, "dir", s.node.Dir)
	ports := func() (clients, peers net.Listener, err error) { return listen(s.node.Catalog.Listen) }
	n, err := node.New(ctx, s.node, ports)
	if err != nil {
		return err
	}
	s.log.catalog.Store(n.Catalog())
	clients, peers, err := ports()
	if err != nil {
		return err
	}

	registry := prometheus.NewRegistry()
	registry.MustRegister(n, thisBuild().metric())
	extra := http.NewServeMux()
	extra.Handle(admin.Prefix, admin.Handler(n.Catalog(), n.Certificates()))
	extra.Handle(admin.Prefix+feed.Prefix, n.Feed())
	extra.Handle(admin.RefusedPath, admin.RefusedFollowUps(n.Submit, n.Ready))
	extra.HandleFunc("/debug/pprof/", pprof.Index)
	extra.HandleFunc("/debug/pprof/profile", pprof.Profile)
	extra.HandleFunc("/debug/pprof/trace", pprof.Trace)
	config := server.Config{
		Backend: n, Gather: n.Gather, Turn: n.Turn, Prompt: n.Prompt, Overloaded: n.Overloaded, Halted: n.Halted, Lineage: n.Lineage, Room: n.Room, CallMemory: n.CallMemory(),
		Lacks:            n.Lacks,
		IsUnrelatedTo:    n.IsUnrelatedTo,
		Source:           n.Source,
		IsRestoredAfter:  n.IsRestoredAfter,
		IsRestoredBefore: n.IsRestoredBefore,
		News:             n.News,
		Logger:           s.node.Logger, Registry: registry, Changes: n.Changes, List: n.List, Extra: extra, HostNames: s.ownNames(),
	}
	if credentials := s.node.Credentials; credentials != nil {
		config.TLS = credentials.ForClients()
		config.Tokens = &token.Checker{
			Keys: credentials.TokenKeys, Revocations: n.Revocations().List,
			ClusterTime: n.Now, Walls: n.Walls, Witnessed: n.Witnessed, Reckoned: n.Reckoned, Rebooted: n.Rebooted,
		}
		go config.Tokens.WatchKeys(ctx, func() time.Duration { return time.Duration(n.Map(false).GetWindowMicros()) * time.Microsecond })
		extra.Handle(admin.TokenKeysPath, admin.TokenKeys(config.Tokens))
	}
	extra.Handle(admin.RevocationsPath, admin.Revocations(n.Revocations(), config.Tokens, n.IsNodesName))
	front := server.New(config)
	go func() {
		if err := front.Serve(clients); err != nil {
			s.node.Logger.Error("the client port has closed", "error", err)
		}
	}()

	return n.Run(ctx, peers, front, func() {
		front.SeeOff()
		ctx, cancel := context.WithTimeout(context.Background(), timeout.Call/4)
		defer cancel()
		_ = front.Shutdown(ctx) // Clients retry whatever is cut off.
	})
}

func (s *serveCommand) ownNames() []string {
	advertised, _, _ := net.SplitHostPort(cmp.Or(s.node.Catalog.Advertise, s.node.Catalog.Listen))
	return append([]string{advertised}, s.hostNames...)
}

// listen opens the client port and the peer port after it.
func listen(address string) (clients, peers net.Listener, err error) {
	if clients, err = net.Listen("tcp", address); err != nil {
		return nil, nil, err
	}
	host, _, _ := net.SplitHostPort(address)
	port := clients.Addr().(*net.TCPAddr).Port
	peers, err = net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port+1)))
	return clients, peers, err
}
