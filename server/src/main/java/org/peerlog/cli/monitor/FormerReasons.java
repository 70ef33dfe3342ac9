package org.peerlog.cli.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.monitor.Reported.Open;
import org.peerlog.cli.output.Verdicts;
import org.peerlog.client.Answer;
import org.peerlog.client.Outcome;
import org.peerlog.client.Query;
import org.peerlog.client.RefusedException;

/**
 * Gives the findings of a {@link FirstStateFormat} their reasons, by repeating the last complete
 * audit. Without them, a doubt that a part has always had can't be told from a bill lost tonight.
 */
final class FormerReasons {
  private FormerReasons() {}

  /** A finding for which the members no longer keep the versions is left without. */
  static Reported addTo(StateFolder folder, FormerBills.Asker asker)
      throws IOException, InterruptedException {
    Reported reported = folder.reported();
    long latest =
        reported.open().stream()
            .filter(each -> each.row().reasons().isEmpty())
            .mapToLong(Open::seen)
            .max()
            .orElse(0);
    long lastRun = folder.nextNumber() - 1;
    for (long run = lastRun; latest > 0 && run > 0; run--) {
      if (folder.recordOf(run) instanceof JsonNode record
          && record.path("status").asText().equals("complete")) {
        // After a later complete audit, such findings are out of sight, and it has no row for them.
        return run > latest ? reported : addTo(reported, repeat(record, asker), run, lastRun);
      }
    }
    return reported;
  }

  private static Map<List<String>, PortfolioRow> repeat(JsonNode record, FormerBills.Asker asker)
      throws IOException, InterruptedException {
    Map<String, Long> versions = new HashMap<>();
    record
        .path("versions")
        .forEachEntry((member, version) -> versions.put(member, version.asLong()));
    LocalDate day = LocalDate.parse(record.path("today").asText());
    Answer answer;
    try {
      answer = asker.ask(Query.ofForm("portfolio").asOf(versions).on(day));
    } catch (RefusedException e) {
      if (e.status() == HTTP_BAD_REQUEST) {
        return Map.of(); // Every later run would get the same.
      }
      throw e;
    }
    if (answer.outcome() instanceof Outcome.Busy) {
      var _ = Verdicts.require(answer.outcome()); // The next run may do better.
    }
    return Comparison.byKey(PortfolioRow.settledIn(answer));
  }

  private static Reported addTo(
      Reported reported, Map<List<String>, PortfolioRow> then, long run, long lastRun) {
    List<Open> open =
        reported.open().stream()
            .map(each -> withReasons(each, then.get(each.row().key()), run, lastRun))
            .toList();
    return new Reported(open, reported.expiring(), reported.outOfReach(), reported.versions());
  }

  private static Open withReasons(Open open, @Nullable PortfolioRow then, long run, long lastRun) {
    PortfolioRow row = open.row();
    if (row.reasons().isEmpty()
        && then != null
        && (run == lastRun
            || (then.status().equals(row.status())
                && Set.copyOf(then.products()).containsAll(row.products())))) {
      return new Open(row.with(then.reasons()), run, then.doubts().isEmpty() ? 0 : run, List.of());
    }
    // An incomplete audit may have found it since, inside a part whose bill was back for a night.
    boolean mayBeLater = open.seen() > run;
    return mayBeLater ? new Open(row, run - 1, open.unknownSince(), open.formerProducts()) : open;
  }
}
