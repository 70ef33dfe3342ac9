package org.peerlog.server.http.load;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.peerlog.client.LoadReport.Note;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;
import org.peerlog.supply.feed.csv.BoughtParts;
import org.peerlog.supply.feed.csv.Feed;
import org.peerlog.supply.feed.csv.FeedFiles;
import org.peerlog.supply.feed.csv.Notes;
import org.peerlog.supply.gate.LoadNotes;

/** Reads uploaded files into a load, just as {@code peerlog sync} and {@code load} read theirs. */
final class FileLoad implements LoadRoutes.BodyReader {
  /** For the buffers, a header and a row. */
  private static final long READING_BYTES = 3 << 20;

  private static final int STEPS_PER_PAUSE = 10_000;
  private static final int MOST_BOUGHT_PARTS = 10_000;

  private final Call call;
  private final Section.Mode mode;
  private final byte[] boundary;
  private final boolean isDryRun;
  private final Set<Value> members;
  private final BoughtParts bought;
  private Notes remarks = new Notes();
  private long steps;

  FileLoad(Call call, Directory directory, Section.Mode mode, boolean isDryRun) {
    this.isDryRun = isDryRun;
    this.call = call;
    this.members = directory.peers().stream().map(Peer::name).collect(toSet());
    this.bought = new BoughtParts(call.peer().name(), members, MOST_BOUGHT_PARTS);
    this.mode = mode;
    this.boundary = UploadedFiles.boundary(call.exchange().request().getHeader("Content-Type"));
  }

  @Override
  public void read(InputStream body, Staging staging, LongConsumer onProgress) throws IOException {
    MemoryAccount memory = call.exchange().memory();
    memory.reserve(READING_BYTES);
    Date today = Date.of(LocalDate.now(ZoneOffset.UTC));
    var feed =
        new Feed(
            staging.program(), call.peer().name(), members, today, mode == Section.Mode.REPLACE);
    remarks = feed.remarks();
    Fuel.Payer payer =
        (work, bytes) -> {
          if (bytes > 0) {
            memory.reserve(bytes);
          }
          steps += work;
          if (steps > STEPS_PER_PAUSE) {
            steps = 0;
            staging.pause();
          }
        };
    try (var upload = new UploadedFiles(call.copy().scratchFolder(), call.exchange().memory())) {
      FeedFiles files = upload.receive(body, boundary);
      if (!Fuel.paidBy(payer, () -> stage(feed, files, staging, onProgress))) {
        throw refusal(feed.mistakes());
      }
    }
  }

  @Override
  public ObjectNode amend(ObjectNode report) {
    if (isDryRun && report.has("relations")) {
      bought.queries().forEach(report.putArray("maker_queries")::add);
      report.put("more_bought_parts", bought.hasMore());
    }
    return prepend(remarks, "warnings", report);
  }

  private boolean stage(Feed feed, FeedFiles files, Staging staging, LongConsumer onProgress) {
    Feed.Output output = into(staging, mode, onProgress);
    try {
      return feed.read(files, isDryRun ? bought.watching(staging.program(), output) : output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Feed.Output into(Staging staging, Section.Mode mode, LongConsumer onProgress) {
    return (relation, file, options) -> {
      staging.begin(new Section(relation, mode, Map.of(), file, options));
      return (line, row) -> {
        staging.add(row, line);
        onProgress.accept(staging.rows());
      };
    };
  }

  private Refusal refusal(Notes mistakes) {
    Note first = mistakes.first().getFirst();
    ObjectNode details = LoadNotes.putPlace(Json.object(), first.source(), first.line());
    return Refusal.invalid(first.message()).with(amend(prepend(mistakes, "problems", details)));
  }

  private static ObjectNode prepend(Notes notes, String name, ObjectNode reply) {
    ArrayNode list = reply.withArrayProperty(name);
    for (Note note : notes.first().reversed()) {
      LoadNotes.putPlace(list.insertObject(0), note.source(), note.line())
          .put("message", note.message());
    }
    return reply.put("more_" + name, reply.path("more_" + name).asLong() + notes.more());
  }
}
