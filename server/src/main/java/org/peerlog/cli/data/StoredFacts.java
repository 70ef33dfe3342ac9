package org.peerlog.cli.data;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Relation;

/** Reads some of a peer's facts at one version, for a write that applies only on top of it. */
final class StoredFacts {
  /** So that a query stays within its size, however long the keys are. */
  private static final int KEYS_PER_QUERY = 100;

  private final PeerClient peer;
  private final Program rules;
  private final long version;

  StoredFacts(PeerClient peer, Program rules) throws IOException {
    this.peer = peer;
    this.rules = rules;
    this.version = peer.status().version();
  }

  long version() {
    return version;
  }

  /** The rows whose first column is one of the keys, by key. A key that has none is absent. */
  Map<String, List<List<Object>>> startingWith(String name, Collection<String> keys)
      throws IOException {
    return withValueIn(name, 0, keys);
  }

  /** Those of the keys with which a row of one of the relations starts. */
  Set<String> keysInAny(List<String> names, Collection<String> keys) throws IOException {
    Set<String> found = new HashSet<>();
    for (String name : names) {
      found.addAll(startingWith(name, keys).keySet());
    }
    return found;
  }

  /** As {@link #startingWith}, for any column. */
  Map<String, List<List<Object>>> withValueIn(String name, int column, Collection<String> keys)
      throws IOException {
    Map<String, List<List<Object>>> rows = new LinkedHashMap<>();
    if (version == 0 || !(rules.relation(name) instanceof Relation relation)) {
      return rows;
    }
    String columns =
        IntStream.range(0, relation.arity()).mapToObj(i -> "C" + i).collect(joining(", "));
    for (List<String> some : keys.stream().gather(Gatherers.windowFixed(KEYS_PER_QUERY)).toList()) {
      String facts =
          some.stream()
              .map(key -> "form__wanted_key(" + TextNode.valueOf(key) + "). ")
              .collect(joining());
      Query query =
          Query.of(facts + "?- form__wanted_key(C%d), %s(%s).".formatted(column, name, columns));
      Answer answer = peer.ask(query.asOf(Map.of(peer.peer(), version)));
      answer.requireComplete();
      for (List<Object> keyFirst : answer.rows()) {
        List<Object> row = new ArrayList<>(keyFirst.subList(1, keyFirst.size()));
        row.add(column, keyFirst.getFirst());
        rows.computeIfAbsent(keyFirst.getFirst().toString(), _ -> new ArrayList<>()).add(row);
      }
    }
    return rows;
  }
}
