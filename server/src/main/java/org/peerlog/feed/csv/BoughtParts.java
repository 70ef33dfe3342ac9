package org.peerlog.cli.feed;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.feed.csv.Notes;
import org.peerlog.value.Value;

/** For a dry run, asks other members whether they list the parts that a bill buys from them. */
public final class BoughtParts {
  private static final int MOST_PARTS = 100_000;
  private static final int PARTS_PER_QUERY = 1_000;
  private static final String UNLISTED = "not listed by its maker";

  /** By part and supplier, where the first line with them is. */
  private final Map<List<String>, Place> parts = new LinkedHashMap<>();

  private boolean hasMore;

  private record Place(String file, int line) {}

  public void add(String file, int line, Value part, Value supplier) {
    if (!hasMore) {
      parts.putIfAbsent(List.of(part.toString(), supplier.toString()), new Place(file, line));
      hasMore = parts.size() == MOST_PARTS;
    }
  }

  /** Prints those that their makers don't list, and says what it could not find out. */
  public void report(PeerClient peer) {
    var unlisted = new Notes();
    List<String> gaps = new ArrayList<>();
    if (hasMore) {
      gaps.add("only the first %s were asked about".formatted(Screen.count(MOST_PARTS, "part")));
    }
    try {
      for (var some :
          parts.keySet().stream().gather(Gatherers.windowFixed(PARTS_PER_QUERY)).toList()) {
        Answer answer = peer.ask(query(some));
        for (List<Object> row : answer.rows()) {
          if (parts.get(row) instanceof Place place) {
            unlisted.add(
                place.file,
                place.line,
                "%s does not list %s, so audits will have a finding; use its number for the part"
                    .formatted(row.get(1), row.get(0)));
          }
        }
        answer.requireComplete();
      }
    } catch (IOException e) {
      boolean mayNotAsk = e instanceof RefusedException no && no.status() == HTTP_FORBIDDEN;
      gaps.add(mayNotAsk ? "a loader's token may not ask them; use an owner's" : e.getMessage());
    }
    NoteLines.print(unlisted, NoteLines.WARNING);
    gaps.forEach(gap -> Screen.note("Not all bought parts were checked with their makers: " + gap));
  }

  private static Query query(List<List<String>> parts) {
    String facts =
        parts.stream()
            .map(
                pair ->
                    "feed__bought(%s, %s). "
                        .formatted(TextNode.valueOf(pair.get(0)), TextNode.valueOf(pair.get(1))))
            .collect(joining());
    return Query.of(facts + "?- feed__bought(P, S), status@S(P, \"%s\").".formatted(UNLISTED));
  }
}
