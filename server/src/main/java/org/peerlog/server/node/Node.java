package org.peerlog.server.node;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.wire.Digests;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.access.IdentityProvider;
import org.peerlog.peer.access.Keyrings;
import org.peerlog.peer.access.Signers;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.DiskFormat;
import org.peerlog.peer.config.KnownOwners;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.Settings;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.copy.Copies;
import org.peerlog.peer.copy.Witnesses;
import org.peerlog.peer.disclosure.DisclosureLog;
import org.peerlog.peer.mesh.Mesh;
import org.peerlog.peer.process.Ports;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.peer.store.rocks.RocksStores;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.History;
import org.peerlog.peer.trust.KeyWrapping;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Register;
import org.peerlog.server.http.ApiServer;
import org.peerlog.server.http.Services;
import org.peerlog.server.http.health.MachineState;
import org.peerlog.server.node.query.Workers;
import org.peerlog.supply.sweep.SweepGuard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running node.
 *
 * <p>Invariant: whatever was opened is closed, also after a start that failed half-way: first what
 * brings in work, then what does it, and last the hold on the data folder.
 */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** How long closing may take after the grace. A stuck disk would keep it waiting for ever. */
  private static final Duration LONGEST_CLOSE = Duration.ofSeconds(9);

  /** Below this, a disk's ordinary hiccup would be taken for a hang. */
  private static final Duration LEAST_STUCK = Duration.ofSeconds(1);

  /** Names a folder on a volume that does not go back with the node's data. */
  private static final String NOTES_VARIABLE = "PEERLOG_NOTES";

  private final NodeFolder folder;
  private final Budget budget;
  private final PrometheusMeterRegistry metrics =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();

  /** What the tokens and the copies follow; see {@link NodeFolder#agreedDirectory}. */
  private volatile Directory agreed;

  private Node(NodeFolder folder, Path data) {
    this.folder = folder;
    this.agreed = folder.agreedDirectory();
    this.budget = new Budget(folder, data);
  }

  /**
   * Returns once the node listens. Its copies serve later, when they have met their partners.
   *
   * @param data null for {@code data} in the node's folder
   * @throws ConfigException with what an operator must put right
   */
  public static Node start(Path folder, @Nullable Path data) {
    Path dataFolder = data != null ? data : folder.resolve("data");
    var node = new Node(NodeFolder.open(folder), dataFolder);
    try {
      node.open(dataFolder);
      return node;
    } catch (IOException | StoreFailedException e) {
      node.close();
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    } catch (RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /** Starts a node as this process's whole job, and returns when a signal has stopped it. */
  public static void run(Path folder, @Nullable Path data) {
    Lifecycle process = Lifecycle.takeOver();
    try {
      var running = new RunningNode(folder, data);
      process.onSignal(running::close, running.longestClose());
      running.keepUntilClosed();
    } finally {
      process.drainLog(); // So that the reason for a failed start is the last line.
    }
  }

  Duration longestClose() {
    return folder.get(Settings.SHUTDOWN_GRACE).plus(LONGEST_CLOSE);
  }

  /** Every part of a node is made for one number, so this one must give way to another. */
  boolean hasAnotherNumber() {
    return folder.hasAnotherNumber();
  }

  public String url() {
    return folder.address().url();
  }

  private synchronized void open(Path data) throws IOException {
    JsonNode savedQueries = ClientSettings.savedQueries(folder);
    Map<String, IdentityProvider> providers = ClientSettings.identityProviders(folder);
    DataFolderLock claim = own(DataFolderLock.take(data, folder.root().resolve("pid")));
    String key = Keys.fingerprint(folder.credentials().certificate().getPublicKey());
    own(LastRun.here(folder.root(), key, data).begin());
    InstantSource clock = InstantSource.system();
    int id = folder.id();

    int diskFormat = new DiskFormat(folder.root(), Release.DISK_FORMATS).forStart();
    announceRelease(diskFormat);
    RocksStores stores = own(new RocksStores(budget.stores().inFormat(diskFormat)));
    var console = new ConsolePort(folder);
    checkBeforeConverting(data, stores, console);
    DisclosureLog disclosures =
        own(
            new DisclosureLog(
                data.resolve("disclosures"),
                folder.root().resolve("disclosures-run.txt"),
                folder.get(Settings.DISCLOSURE_LOG),
                clock,
                metrics));
    boolean isRestart = Copies.hasRecords(folder.root());
    if (isRestart) {
      disclosures.expectEarlierRun();
    }
    Mesh mesh = own(new Mesh(folder, metrics));
    var identity =
        new Copies.Identity(
            id,
            new NodeSecret(folder::credentials),
            keys -> KeyWrapping.unwrap(folder.credentials().key(), keys),
            () -> Keys.fingerprint(folder.credentials().certificate().getPublicKey()),
            folder.root());
    Copies copies = own(new Copies(identity, data, stores, mesh.links(Lane.REPLICATION), metrics));

    for (String name : KnownOwners.peersOfFormatOne(folder.root())) {
      folder.signedDirectory().register().peer(name).ifPresent(copies::expectStoreOf);
    }
    var signers =
        new Signers(
            () -> folder.credentials().keys(),
            peer -> folder.signedDirectory().register().placement(peer.name().toString()),
            peer -> folder.signedDirectory().register().move(peer.name().toString()),
            copies::inStepAtMillis,
            copies::recordsHolder,
            copies::servesWithout,
            folder::hasChecked);
    Keyrings keyrings =
        own(new Keyrings(id, () -> agreed, signers, mesh.links(Lane.ACCESS), folder.root(), data));
    byte[] secret = folder.credentials().secret().getEncoded();
    var hints = new Hints(budget.paths(), secret, System::currentTimeMillis);
    own(new HintsFile(data.resolve("paths"), hints));
    long keptSeed = Digests.of(new ByteWriter(0).putString("kept tables").putBytes(secret));
    KeptFolder kept = own(new KeptFolder(data.resolve("kept"), budget.kept(keptSeed), id, folder));
    folder.onDirectoryChange(_ -> kept.wake());
    Workers workers =
        own(
            new Workers(
                id,
                folder,
                copies,
                mesh.links(Lane.QUERY),
                mesh,
                withOwnAuditorsNamed(disclosures, providers),
                SweepGuard.within(disclosures.guesses()),
                budget.workers(hints, kept.store),
                metrics));
    copies.takeQuickTurnsAmong(mesh);
    Witnesses witnesses =
        own(new Witnesses(identity, copies, folder, mesh.links(Lane.QUERY), workers));
    if (System.getenv(NOTES_VARIABLE) instanceof String notes && !notes.isEmpty()) {
      witnesses.alsoKeepOwnNotesIn(Path.of(notes, folder.address().name()));
    }
    // The links close before their users, so that others fail over at once, not after a flush.
    parts.remove(mesh);
    parts.push(mesh);
    parts.push(copies::retirePrimaries);
    parts.push(witnesses::announce);
    var access = new Services.Access(keyrings, providers, disclosures, clock);
    var services =
        new Services(
            folder.address(),
            folder,
            copies::copy,
            workers,
            budget.requests(),
            access,
            savedQueries,
            new Services.Host(
                mesh.links(Lane.QUERY).releases(),
                () -> machineState(data, stores, console, mesh, diskFormat),
                () -> TextFiles.read(folder.root().resolve(NodeFolder.AUTHORITY))),
            () ->
                new RecordSignature.Signer(
                    folder.credentials(),
                    folder.signedDirectory().authorities(),
                    folder.signedDirectory().register().placements()),
            metrics);
    ApiServer api = own(new ApiServer(services, budget.http()));
    if (isRestart) {
      api.expectReturningClients();
    }

    mesh.listen(Lane.REPLICATION, copies);
    mesh.listen(Lane.ACCESS, keyrings);
    mesh.listen(Lane.QUERY, witnesses);
    folder.onDirectoryChange(_ -> follow(keyrings, copies));
    folder.onDirectoryChange(_ -> noteMovedPeers(disclosures));
    folder.onCredentialsChange(() -> hostAddedPeers(keyrings, copies));
    var farewells = new Farewells(copies, keyrings);
    folder.onDeparture(farewells::read);
    folder.setFarewell(farewells::write);
    folder.setHandovers(
        other -> copies.hasHandoverWith(other, folder.get()) || keyrings.awaits(other));
    folder.setAwaitedKeys(copies::awaitsWordOf);
    disclosures.begin(
        folder.get().peers().stream().filter(peer -> peer.livesOn(id)).map(Peer::name).toList());
    noteMovedPeers(disclosures);
    Gauge.builder("peerlog.disk.free", () -> data.toFile().getUsableSpace())
        .description("Free space on the disk of the node's data")
        .baseUnit("bytes")
        .register(metrics);
    Gauge.builder("peerlog.disk.needed", stores::neededFreeBytes)
        .description("The free space that it takes to rewrite the largest store")
        .baseUnit("bytes")
        .register(metrics);
    Gauge.builder("peerlog.disk.size", () -> data.toFile().getTotalSpace())
        .description("The size of that disk")
        .baseUnit("bytes")
        .register(metrics);
    mesh.start();
    keyrings.start();
    witnesses.start();
    witnesses.announceRegularly();
    synchronized (folder) {
      copies.follow(agreed);
    }
    watch(workers, copies, mesh);
    claim.announce();
    listen(api);
    own(console).open(api, metrics);
    parts.push(() -> api.drain(folder.get(Settings.SHUTDOWN_GRACE)));
    measureProcess();
    LOG.info(
        "{} is listening at {}, with {} copies",
        folder.address().name(),
        url(),
        copies.all().size());
  }

  /** A start that fails must leave a folder that the release before can still open. */
  private void checkBeforeConverting(Path data, RocksStores stores, ConsolePort console) {
    try {
      Ports.requireUnused(folder.listenHost(), folder.httpPort());
    } catch (IOException e) {
      throw cannotListen(e);
    }
    console.check();
    agreed
        .peers()
        .forEach(peer -> stores.rehearseConversion(Copies.folderOf(data, peer.name().toString())));
  }

  private ConfigException cannotListen(IOException why) {
    return new ConfigException(
        "cannot listen for clients on %s:%d (%s). Stop what is using that port, or set http.port in %s."
            .formatted(
                folder.listenHost(),
                folder.httpPort(),
                why.getMessage(),
                folder.root().resolve(NodeFolder.CONFIGURATION)),
        why);
  }

  private MachineState machineState(
      Path data, RocksStores stores, ConsolePort console, Mesh mesh, int diskFormat) {
    return new MachineState(
        data.toFile().getUsableSpace(),
        data.toFile().getTotalSpace(),
        stores.neededFreeBytes(),
        folder.credentials().certificate().getNotAfter().toInstant(),
        console.expiry(),
        diskFormat,
        membership(),
        mesh::stateOf);
  }

  private MachineState.Membership membership() {
    if (folder.isDismissed()) {
      return MachineState.Membership.REMOVED;
    }
    if (folder.refusesLaterDirectory()) {
      return MachineState.Membership.REFUSES_DIRECTORY;
    }
    var newest = List.of(folder.signedDirectory().authorities().latest());
    return Credentials.isIssuedByOneOf(newest, folder.credentials().certificate())
        ? MachineState.Membership.CURRENT
        : MachineState.Membership.OLD_CERTIFICATE;
  }

  private void announceRelease(int diskFormat) {
    LOG.info("This is {}, in disk format {}", Release.CURRENT, diskFormat);
    Gauge.builder("peerlog.build.info", () -> 1)
        .description("The release that this node runs, and its formats")
        .tag("version", Release.CURRENT.name())
        .tag("wire", Release.CURRENT.wire().toString())
        .tag("disk", String.valueOf(diskFormat))
        .register(metrics);
  }

  /** While a worker is stuck, the node is as good as down, so it lets everyone see it as down. */
  private void watch(Workers workers, Copies copies, Mesh mesh) {
    // Half, so that a hang is failed over no later than a dead node's link is closed.
    Duration half = folder.get(Settings.LINKS_PATIENCE).dividedBy(2);
    Duration patience = half.compareTo(LEAST_STUCK) > 0 ? half : LEAST_STUCK;
    Consumer<Boolean> onChange =
        isStuck -> {
          copies.setStuck(isStuck);
          mesh.setWithdrawn(Lane.QUERY, isStuck);
          if (isStuck) {
            LOG.error("A query worker is stuck, so this node stops serving; check its disk");
          } else {
            LOG.info("No query worker is stuck any more, so this node serves again");
          }
        };
    var turns = new ArrayList<>(workers.turns());
    turns.add(copies::oldestRead);
    own(new Watchdog(turns, patience, onChange)).start();
  }

  private void hostAddedPeers(Keyrings keyrings, Copies copies) {
    // With a new key, the directory that lists it is still to come, and will be followed then.
    if (folder.isListed()) {
      follow(keyrings, copies);
    }
  }

  private void noteMovedPeers(DisclosureLog disclosures) {
    Register register = folder.signedDirectory().register();
    for (Peer peer : register.peers()) {
      if (peer.livesOn(folder.id())) {
        register.placement(peer.name().toString()).history().formerCopies().stream()
            .mapToLong(History.FormerCopy::leftAtMillis)
            .max()
            .ifPresent(left -> disclosures.noteEarlierLogs(peer.name(), left));
      }
    }
  }

  private void follow(Keyrings keyrings, Copies copies) {
    agreed = folder.agreedDirectory();
    try {
      keyrings.follow(agreed);
    } catch (IOException e) {
      LOG.error(
          "a new peer's clients are refused until its tokens can be read: {}", e.getMessage());
    }
    copies.follow(agreed);
  }

  private void listen(ApiServer api) {
    try {
      api.listen(
          folder.listenHost(), folder.httpPort(), folder.isHttps() ? folder.credentials() : null);
    } catch (IOException e) {
      throw cannotListen(e);
    }
    if (folder.isHttps()) {
      folder.onCredentialsChange(() -> api.renew(folder.credentials()));
    }
  }

  private void measureProcess() {
    Gauge.builder("peerlog.request.spilled", budget::spilledBytes)
        .description("Rows of large answers that wait on disk")
        .baseUnit("bytes")
        .register(metrics);
    Gauge.builder("peerlog.request.memory", budget.requests(), MemoryBudget::heldBytes)
        .description("Memory that queries, bodies, answers and writes have reserved")
        .baseUnit("bytes")
        .register(metrics);
    FunctionCounter.builder(
            "peerlog.request.memory.revocations", budget.requests(), MemoryBudget::revocations)
        .description("Requests that were ended because others needed their memory")
        .register(metrics);
    new JvmMemoryMetrics().bindTo(metrics);
    own(new JvmGcMetrics()).bindTo(metrics);
    new JvmThreadMetrics().bindTo(metrics);
    new ProcessorMetrics().bindTo(metrics);
    new FileDescriptorMetrics().bindTo(metrics);
    new UptimeMetrics().bindTo(metrics);
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }

  /** Stops admitting, lets requests under way finish for a while, and closes everything. */
  @Override
  public synchronized void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.error("a part did not close cleanly", e);
      }
    }
  }

  /** A peer's own log has its auditors' names, where other peers' logs have aliases. */
  private static Disclosures withOwnAuditorsNamed(
      Disclosures log, Map<String, IdentityProvider> providers) {
    return entry ->
        log.record(
            entry.caller().id() == entry.peer().id()
                    && providers.get(entry.peer().name().toString())
                        instanceof IdentityProvider provider
                ? entry.withAsker(provider.nameOf(entry.asker()))
                : entry);
  }
}
