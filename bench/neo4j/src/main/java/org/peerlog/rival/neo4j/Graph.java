package org.peerlog.rival.neo4j;

import static org.neo4j.configuration.GraphDatabaseSettings.DEFAULT_DATABASE_NAME;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.neo4j.configuration.GraphDatabaseSettings;
import org.neo4j.dbms.api.DatabaseManagementService;
import org.neo4j.dbms.api.DatabaseManagementServiceBuilder;
import org.neo4j.fleetmanagement.FleetManagementSettings;
import org.neo4j.graphdb.Direction;
import org.neo4j.graphdb.GraphDatabaseService;
import org.neo4j.graphdb.Label;
import org.neo4j.graphdb.Node;
import org.neo4j.graphdb.Relationship;
import org.neo4j.graphdb.RelationshipType;
import org.neo4j.graphdb.Transaction;

/**
 * The consortium as a property graph. A {@code Part} has its certificate, approval and waiver as
 * properties, and {@code USES} its components and their accepted substitutes. Under its maker's own
 * rules it may only {@code LISTS} one, or only {@code FOLLOWS} it. A {@code Member} has the
 * standards that it accepts, and the number of writes that it has taken.
 */
final class Graph {
  private static final Label PART = Label.label("Part");

  private final GraphDatabaseService database;
  private final Map<String, Object> accepted = new HashMap<>();
  private final List<String> memberIds = new ArrayList<>();
  private final AtomicIntegerArray started;
  private final AtomicIntegerArray committed;

  /**
   * One fact, added or removed.
   *
   * @param name of the property that it sets, or of its relationship's type
   * @param text the component of a bill, or the standard of a certificate
   */
  record Change(boolean isAdded, String name, String part, String text, int expires) {}

  Graph(Path home, long pageCacheBytes) {
    DatabaseManagementService service =
        new DatabaseManagementServiceBuilder(home)
            .setConfig(GraphDatabaseSettings.pagecache_memory, pageCacheBytes)
            .setConfig(GraphDatabaseSettings.udc_enabled, false)
            .setConfig(GraphDatabaseSettings.memory_tracking, false)
            .setConfig(GraphDatabaseSettings.preallocate_logical_logs, false)
            .setConfig(FleetManagementSettings.fleet_manager_enabled, false)
            .build();
    Runtime.getRuntime().addShutdownHook(new Thread(service::shutdown));
    database = service.database(DEFAULT_DATABASE_NAME);
    database.executeTransactionally(
        "CREATE CONSTRAINT IF NOT EXISTS FOR (p:Part) REQUIRE p.id IS UNIQUE");
    List<Integer> writes = new ArrayList<>();
    try (Transaction transaction = database.beginTx()) {
      transaction
          .execute("MATCH (m:Member) RETURN m ORDER BY m.number")
          .<Node>columnAs("m")
          .forEachRemaining(
              member -> {
                memberIds.add(member.getElementId());
                accepted.put((String) member.getProperty("name"), member.getProperty("accepted"));
                writes.add(writesOf(member));
              });
    }
    started = new AtomicIntegerArray(writes.stream().mapToInt(count -> count).toArray());
    committed = new AtomicIntegerArray(copy(started));
    // Reads every record once, so that the page cache is full before anything is measured.
    database.executeTransactionally("MATCH (p:Part)-->(q) RETURN max(q.id)");
  }

  void audit(
      Audit audit, boolean hasOwnSources, String subject, Duration deadline, Audit.Lines lines)
      throws IOException {
    try (Transaction transaction = database.beginTx(deadline.toMillis(), TimeUnit.MILLISECONDS)) {
      audit.send(
          transaction.execute(
              audit.cypher(hasOwnSources), Map.of("subject", subject, "accepted", accepted)),
          subject,
          lines);
    }
  }

  /** Commits durably, but only if the peer has taken exactly that many writes. */
  boolean write(int peer, int taken, List<Change> changes) {
    try (Transaction transaction = database.beginTx()) {
      Node member = transaction.getNodeByElementId(memberIds.get(peer));
      transaction.acquireWriteLock(member);
      if (writesOf(member) != taken) {
        return false;
      }
      member.setProperty("writes", taken + 1);
      changes.forEach(change -> apply(transaction, change));
      started.set(peer, taken + 1);
      transaction.commit();
    }
    committed.accumulateAndGet(peer, taken + 1, Math::max);
    return true;
  }

  int[] writesStarted() {
    return copy(started);
  }

  int[] writesCommitted() {
    return copy(committed);
  }

  /** A part has one certificate or approval, and a write that removes it adds another. */
  private static void apply(Transaction transaction, Change change) {
    Node part = transaction.findNode(PART, "id", change.part);
    switch (change.name) {
      case "expires", "approval" -> part.setProperty(change.name, change.expires);
      default -> link(part, transaction.findNode(PART, "id", change.text), change);
    }
  }

  private static void link(Node assembly, Node component, Change change) {
    var type = RelationshipType.withName(change.name);
    if (change.isAdded) {
      assembly.createRelationshipTo(component, type);
      return;
    }
    try (var links = assembly.getRelationships(Direction.OUTGOING, type)) {
      links.stream()
          .filter(link -> link.getEndNode().equals(component))
          .findFirst()
          .ifPresent(Relationship::delete);
    }
  }

  private static int writesOf(Node member) {
    return ((Number) member.getProperty("writes")).intValue();
  }

  private static int[] copy(AtomicIntegerArray counts) {
    return IntStream.range(0, counts.length()).map(counts::get).toArray();
  }
}
