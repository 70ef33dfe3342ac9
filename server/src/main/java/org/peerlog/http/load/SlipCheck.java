package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;
import static org.peerlog.http.load.StandardTables.CERTIFICATE;
import static org.peerlog.http.load.StandardTables.OUTSIDE;
import static org.peerlog.http.load.StandardTables.PART;
import static org.peerlog.http.load.StandardTables.REVOKED;
import static org.peerlog.http.load.StandardTables.SITE_CERTIFICATE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.directory.Directory;
import org.peerlog.feed.Identifiers;
import org.peerlog.feed.Spelling;
import org.peerlog.http.exchange.Refusal;
import org.peerlog.memory.Fuel;
import org.peerlog.store.Snapshot;
import org.peerlog.store.Write;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Refuses a write of single facts with a slip that could make an audit pass.
 *
 * <p>A program may send its facts in any order, so a row that matches nothing is no mistake here,
 * as it is in a load. One that <em>nearly</em> matches is.
 */
public final class SlipCheck {
  /** Each of these is compared with every known part. The others are found only by skeleton. */
  private static final int MOST_COMPARED = 200;

  private final Write.Facts write;
  private final Set<Check> due = new HashSet<>();

  /**
   * @param query that of the request's address
   */
  public SlipCheck(Write.Facts write, @Nullable String query) {
    this.write = write;
    if (write.add().containsKey(OUTSIDE)) {
      due.add(Check.OUTSIDE);
    }
    if (write.add().containsKey(REVOKED)) {
      due.add(Check.REVOCATIONS);
    }
    for (Value[] line : write.add().getOrDefault(BOM, List.of())) {
      if (line.length > 0 && damage(line[0]) != null) {
        due.add(Check.NAMES);
      }
    }
    if (query != null) {
      due.removeAll(LoadOptions.of(query).skipped());
    }
  }

  /** Most writes have no row to check, and need not leave the event loop. */
  public boolean isDue() {
    return !due.isEmpty();
  }

  /**
   * May read the disk.
   *
   * @throws Refusal at the first slip
   */
  public void run(Snapshot stored, Value self, Directory directory) {
    var tables = new StandardTables(stored);
    if (!tables.areStandard()) {
      return;
    }
    if (due.contains(Check.OUTSIDE)) {
      refuseMembersOutside(tables, directory);
    }
    Set<Value> newParts = new HashSet<>();
    added(PART, 1).forEach(row -> newParts.add(row[0]));
    if (due.contains(Check.NAMES)) {
      refuseDamagedAssemblies(tables, newParts);
    }
    if (due.contains(Check.REVOCATIONS)) {
      refuseIdleRevocations(tables, newParts, self);
    }
  }

  private void refuseMembersOutside(StandardTables tables, Directory directory) {
    Map<String, Value> members = new HashMap<>();
    directory.peers().forEach(peer -> members.put(skeleton(peer.name()), peer.name()));
    for (Value[] row : added(OUTSIDE, 1)) {
      if (members.get(skeleton(row[0])) instanceof Value member && !tables.has(OUTSIDE, row[0])) {
        throw refusal(
            Check.OUTSIDE,
            "\"%s\" is the member %s, which answers for its own parts, so it can't be in outside"
                .formatted(row[0], member));
      }
    }
  }

  private void refuseDamagedAssemblies(StandardTables tables, Set<Value> newParts) {
    for (Value[] line : added(BOM, 1)) {
      if (damage(line[0]) instanceof String problem
          && !newParts.contains(line[0])
          && !tables.has(PART, line[0])
          && !tables.has(BOM, line[0])) {
        throw refusal(Check.NAMES, "assembly " + problem);
      }
    }
  }

  private void refuseIdleRevocations(StandardTables tables, Set<Value> newParts, Value self) {
    Map<Value, List<Value[]>> newCertificates = new HashMap<>();
    for (Value[] row : added(CERTIFICATE, 2)) {
      newCertificates.computeIfAbsent(row[0], _ -> new ArrayList<>()).add(row);
    }
    List<Value[]> sites = new ArrayList<>();
    if (tables.hasSiteCertificates()) {
      sites.addAll(tables.rows(SITE_CERTIFICATE, self));
      added(SITE_CERTIFICATE, 2).stream().filter(row -> row[0].equals(self)).forEach(sites::add);
    }
    Map<String, Value> unknown = new HashMap<>();
    for (Value[] revocation : added(REVOKED, 2)) {
      Value part = revocation[0];
      List<Value[]> certificates = tables.rows(CERTIFICATE, part);
      certificates.addAll(newCertificates.getOrDefault(part, List.of()));
      if (certificates.isEmpty() && !newParts.contains(part) && !tables.has(PART, part)) {
        unknown.put(skeleton(part), part);
      } else {
        certificates.addAll(sites);
        refuseRespeltStandard(tables, revocation, certificates);
      }
    }
    if (!unknown.isEmpty()) {
      Consumer<Value> refuseLookalike = lookalikesOf(unknown);
      newParts.forEach(refuseLookalike);
      newCertificates.keySet().forEach(refuseLookalike);
      tables.forEachKey(sites.isEmpty() ? CERTIFICATE : PART, refuseLookalike);
    }
  }

  private static void refuseRespeltStandard(
      StandardTables tables, Value[] revocation, List<Value[]> certificates) {
    Fuel.spend(1 + certificates.size(), 0);
    Value standard = tables.family(revocation[1]);
    if (certificates.stream().anyMatch(row -> tables.family(row[1]).equals(standard))) {
      return;
    }
    for (Value[] row : certificates) {
      if (Spelling.mayBeOneStandard(revocation[1].toString(), row[1].toString())) {
        throw refusal(
            Check.REVOCATIONS,
            ("the revocation of %s ends nothing: its standard is \"%s\", but the certificate's is"
                    + " \"%s\"; spell them alike")
                .formatted(revocation[0], revocation[1], row[1]));
      }
    }
  }

  /** Refuses the write when it is given a known part that is like one of these, by skeleton. */
  private static Consumer<Value> lookalikesOf(Map<String, Value> unknown) {
    List<String> compared =
        unknown.values().stream().limit(MOST_COMPARED).map(Value::toString).toList();
    return known -> {
      Fuel.spend(compared.size(), 0);
      String name = known.toString();
      Object written = unknown.get(Spelling.skeleton(name));
      for (String other : compared) {
        written = Spelling.isOneSlipApart(name, other) ? other : written;
      }
      if (written != null) {
        throw refusal(
            Check.REVOCATIONS,
            "the revocation of part \"%s\" ends nothing; if it is \"%s\", write that"
                .formatted(written, name));
      }
    };
  }

  /** The new rows that start with so many texts. The store refuses the others. */
  private List<Value[]> added(String relation, int texts) {
    return write.add().getOrDefault(relation, List.of()).stream()
        .filter(
            row -> row.length >= texts && row[0] instanceof Text && row[texts - 1] instanceof Text)
        .toList();
  }

  private static @Nullable String damage(Value name) {
    return name instanceof Text text ? Identifiers.problem(text) : null;
  }

  private static String skeleton(Value name) {
    return Spelling.skeleton(name.toString());
  }

  private static Refusal refusal(Check check, String problem) {
    return Refusal.invalid(problem + ". To save it as it is, add ?skip_check=" + check);
  }
}
