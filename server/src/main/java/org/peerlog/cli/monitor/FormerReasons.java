package org.peerlog.cli.monitor;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.util.stream.Collectors.toMap;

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
  static Reported addTo(StateFolder folder, Asker asker) throws IOException {
    Reported reported = folder.reported();
    long latest =
        reported.open().stream()
            .filter(each -> each.row().reasons().isEmpty())
            .mapToLong(Open::seen)
            .max()
            .orElse(0);
    long lastRun = folder.nextNumber() - 1;
    for (long run = lastRun; latest > 0 && run > 0; run--) {
      if (folder.headOfRecord(run) instanceof JsonNode record
          && record.path("status").asText().equals("complete")) {
        // After a later complete audit, such findings are out of sight, and it has no row for them.
        return run > latest ? reported : addTo(reported, repeat(record, asker), run, lastRun);
      }
    }
    return reported;
  }

  private static Map<FindingRow.Key, FindingRow> repeat(JsonNode record, Asker asker)
      throws IOException {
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
    return FindingRow.onePerKey(FindingRow.settledIn(answer)).stream()
        .collect(toMap(FindingRow::key, row -> row));
  }

  private static Reported addTo(
      Reported reported, Map<FindingRow.Key, FindingRow> then, long run, long lastRun) {
    List<Open> open =
        reported.open().stream()
            .map(each -> withReasons(each, then.get(each.row().key()), run, lastRun))
            .toList();
    return new Reported(
        open,
        reported.expiring(),
        reported.outOfReach(),
        reported.audits(),
        reported.compared(),
        reported.values());
  }

  private static Open withReasons(Open open, @Nullable FindingRow then, long run, long lastRun) {
    FindingRow row = open.row();
    if (row.reasons().isEmpty()
        && then != null
        && (run == lastRun
            || (then.status().equals(row.status())
                && Set.copyOf(then.products()).containsAll(row.products())))) {
      return new Open(
          row.with(then.reasons()),
          run,
          then.doubts().isEmpty() ? 0 : run,
          List.of(),
          Reported.Unasked.NONE);
    }
    // An incomplete audit may have found it since, inside a part whose bill was back for a night.
    boolean mayBeLater = open.seen() > run;
    return mayBeLater ? open.with(row, run - 1) : open;
  }
}
