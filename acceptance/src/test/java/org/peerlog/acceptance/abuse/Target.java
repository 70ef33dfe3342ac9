package org.peerlog.acceptance.abuse;

import static java.util.stream.Collectors.joining;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.peerlog.acceptance.harness.LocalCluster;
import org.peerlog.client.Changes;
import org.peerlog.client.PeerClient;
import org.peerlog.datalog.value.SizeLimits;

/**
 * The consortium that is attacked: four peers on three nodes. The attackers hold tokens of mallory
 * and trudy, and every node has a copy of one of those. Acme and smelt are innocent, and make the
 * parts of the product that the well-behaved client audits. A fourth node belongs to a hostile
 * member, and shares a peer with two of the others.
 */
final class Target {
  static final List<String> PEERS = List.of("mallory", "acme", "trudy", "smelt");
  static final List<String> HOSTILE = List.of("mallory", "trudy");

  /** Not counting the hostile one. */
  static final int NODES = 3;

  /** Their replica and their primary are on the node that a {@link HostileNode} takes over. */
  static final List<String> ON_HOSTILE_NODE = List.of("walter", "oscar");

  /** In this order, the others have all their copies on the first three nodes. */
  private static final List<String> PLACED =
      List.of("mallory", "acme", "walter", "oscar", "smelt", "trudy");

  /** The product is a tree in which each assembly has four parts. */
  static final int PARTS = 5461;

  static final String AUDIT = "?- source@acme(\"P0\", Part, Maker), status@Maker(Part, Status).";

  /** The sizes of the notes that are stored, each under its position in this list. */
  static final List<Integer> NOTE_BYTES = List.of(100, 2_000, 4_000, 8_000, SizeLimits.TEXT_BYTES);

  static final String RULES =
      """
      .decl part(id: text).
      .decl bom(assembly: text, part: text, supplier: text).
      .decl log(entry: int).
      .export source, status.
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      status(P, listed) :- part(P).

      .decl n(x: int).
      .decl note(id: int, body: text).
      .decl document(id: int, body: text).
      .decl unindexed(assembly: text, part: text, quantity: int).
      .decl wide(%s).
      .decl upload(id: int, body: text).
      .decl longest(id: int, a: text, b: text, c: text, d: text).
      .index longest(a).
      .decl indexed(a: int, b: int, c: int, d: text).
      .index indexed(b). .index indexed(c). .index indexed(d). .index indexed(a, c). .index indexed(a, d).
      .index indexed(b, c). .index indexed(b, d). .index indexed(c, b). .index indexed(c, d).
      .index indexed(d, b). .index indexed(d, c).
      .export n, note, document, unindexed, wide, longest, up, echo, chain, doubling.
      up(0).
      up(Y) :- up(X), Y = X + 1.
      echo(K, Body, X) :- note(K, Body), n(X).
      chain(K, 0, Body) :- note(K, Body).
      chain(K, Y, Body) :- chain(K, X, Body), n(X), Y = X + 1.
      doubling(0).
      doubling(Y) :- doubling(X), doubling(X), n(X), Y = X + 1.
      """
          .formatted(list(64, ", ", i -> "c" + i + ": text"));

  private Target() {}

  static LocalCluster start(Path scratch, String javaOptions, List<String> cores)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.init(scratch, PLACED, NODES + 1);
    try {
      cluster.nodes().forEach(node -> node.useJavaOptions(javaOptions));
      for (int i = 0; i < cores.size(); i++) {
        cluster.node(i).useCores(cores.get(i));
      }
      cluster.up();
      for (String peer : PEERS) {
        fill(cluster.owner(peer));
      }
      return cluster;
    } catch (Throwable e) {
      cluster.close();
      throw e;
    }
  }

  static String list(int count, String separator, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(joining(separator));
  }

  private static void fill(PeerClient owner) throws IOException {
    owner.installRules(RULES);
    var facts = new Changes();
    for (int part = 0; part < PARTS; part++) {
      if (makerOf(part).equals(owner.peer())) {
        facts.add("part", "P" + part);
      }
      if (part > 0 && makerOf((part - 1) / 4).equals(owner.peer())) {
        facts.add("bom", "P" + (part - 1) / 4, "P" + part, makerOf(part));
      }
    }
    IntStream.range(0, 1000).forEach(x -> facts.add("n", x));
    for (int id = 0; id < NOTE_BYTES.size(); id++) {
      facts.add("note", id, (id % 2 == 0 ? "x" : "\"").repeat(NOTE_BYTES.get(id)));
    }
    owner.write(facts);
    load(owner, "document", "id,body\n" + list(7500, "\n", i -> i + "," + i + "x".repeat(8000)));
    load(
        owner,
        "unindexed",
        "assembly,part,quantity\n" + list(100_000, "\n", i -> "A" + i + ",P" + i + "," + i));
  }

  /** The audit needs only the innocent peers' rules, since an owner may break its own. */
  private static String makerOf(int part) {
    return Integer.bitCount(part) % 2 == 0 ? "acme" : "smelt";
  }

  private static void load(PeerClient owner, String relation, String csv) throws IOException {
    byte[] bytes = csv.getBytes(StandardCharsets.UTF_8);
    owner.load(relation, () -> new ByteArrayInputStream(bytes));
  }
}
