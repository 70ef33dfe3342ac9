package org.peerlog.cli.feed;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.cli.output.Screen;
import org.peerlog.client.Answer;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;
import org.peerlog.supply.feed.csv.BoughtParts;
import org.peerlog.supply.feed.csv.Notes;

/** Prints the bought parts that their makers don't list, and says what it could not find out. */
public final class MakerWarnings {
  public static final int MOST_PARTS = 100_000;

  private MakerWarnings() {}

  public static void print(BoughtParts bought, PeerClient peer) {
    var unlisted = new Notes();
    List<String> gaps = new ArrayList<>();
    if (bought.hasMore()) {
      gaps.add("only the first %s were asked about".formatted(Screen.count(MOST_PARTS, "part")));
    }
    try {
      for (String query : bought.queries()) {
        Answer answer = peer.ask(Query.of(query));
        for (List<Object> row : answer.rows()) {
          unlisted.add(
              row.get(0).toString(), ((Number) row.get(1)).intValue(), row.get(2).toString());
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
}
