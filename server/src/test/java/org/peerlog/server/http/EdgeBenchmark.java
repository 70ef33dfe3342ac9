package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.disclosure.DisclosureLog;
import org.peerlog.server.http.format.AnswerLines;
import org.peerlog.server.http.format.QueryRequest;
import org.peerlog.supply.feed.csv.Feed;

/**
 * What each piece of the edge costs on one thread, in CPU time, so that a busy machine matters
 * less. Run {@code tools/test-java org.peerlog.server.http.EdgeBenchmark}.
 */
final class EdgeBenchmark {
  private static final int ROWS = 1_000_000;
  private static final int WIDTH = 3;

  private interface Work {
    void run() throws Exception;
  }

  private EdgeBenchmark() {}

  static void main() throws Exception {
    var cells = new Value[1000 * WIDTH];
    for (int i = 0; i < cells.length; i += WIDTH) {
      cells[i] = Value.of("P-" + (7_000_000 + 7919 * i));
      cells[i + 1] = Value.of("maker-" + i % 400);
      cells[i + 2] = Value.of(i % 20 == 0 ? "uncertified" : "certified");
    }
    measure("row out, as shipped", ROWS, () -> shipped(cells));
    measure("row out, Jackson from UTF-8", ROWS, () -> generated(cells, false));
    measure("row out, Jackson from String", ROWS, () -> generated(cells, true));
    csv();
    disclosures();
    var program = Program.parse(".decl source(a: text, b: text, c: text). .export source.");
    byte[] body =
        "{\"query\": \"?- source(\\\"K-7731\\\", Part, Maker), status@Maker(Part, Status).\"}"
            .getBytes(UTF_8);
    measure(
        "query in, from JSON to checked",
        20_000,
        () ->
            IntStream.range(0, 20_000)
                .forEach(
                    _ ->
                        Query.parse(
                            QueryRequest.read(
                                    body,
                                    (_, _) -> {
                                      throw new AssertionError("no form is asked");
                                    })
                                .query(),
                            program,
                            false)));
  }

  private static void shipped(Value[] cells) {
    List<Row> rows =
        IntStream.range(0, cells.length / WIDTH)
            .mapToObj(row -> Row.of(Arrays.copyOfRange(cells, row * WIDTH, (row + 1) * WIDTH)))
            .toList();
    var lines = new AnswerLines(List.of());
    for (int row = 0; row < ROWS; row++) {
      lines.row(rows.get(row % rows.size()));
      if (row % rows.size() == 0) {
        var _ = lines.take();
      }
    }
  }

  private static void generated(Value[] cells, boolean throughString) throws IOException {
    try (JsonGenerator json = new JsonFactory().createGenerator(OutputStream.nullOutputStream())) {
      json.writeStartArray();
      for (int row = 0; row < ROWS; row++) {
        json.writeStartArray();
        for (int i = 0, from = row * WIDTH % cells.length; i < WIDTH; i++) {
          var text = (Text) cells[from + i];
          if (throughString) {
            json.writeString(text.toString());
          } else {
            json.writeUTF8String(text.utf8(), 0, text.utf8().length);
          }
        }
        json.writeEndArray();
      }
    }
  }

  private static void csv() throws Exception {
    var text = new StringBuilder("assembly,part,quantity\n");
    for (int i = 0; i < ROWS; i++) {
      text.append("P-")
          .append(7_000_000 + i / 4)
          .append(",P-")
          .append(9_000_000 + i)
          .append(',')
          .append(i % 977)
          .append('\n');
    }
    byte[] file = text.toString().getBytes(UTF_8);
    var columns =
        List.of(
            new Declaration.Column("assembly", Type.TEXT),
            new Declaration.Column("part", Type.TEXT),
            new Declaration.Column("quantity", Type.INT));
    measure(
        "CSV row in",
        ROWS,
        () -> {
          Feed.readExact(new ByteArrayInputStream(file), "r", columns, (_, _, _) -> (_, _) -> {});
        });
  }

  private static void disclosures() throws Exception {
    Path folder = Files.createTempDirectory("disclosures");
    List<Peer> peers =
        IntStream.range(0, 400).mapToObj(i -> new Peer(i, Value.of("maker-" + i), 0, 1)).toList();
    var recorded = new AtomicLong();
    try (var log =
        new DisclosureLog(
            folder,
            folder.resolve("run"),
            1 << 30,
            InstantSource.system(),
            new SimpleMeterRegistry())) {
      measure(
          "disclosure, on the worker",
          ROWS,
          () -> {
            for (int i = 0; i < ROWS; i++) {
              Peer origin = peers.get(i / 100 % 400);
              String relation = i % 2 == 0 ? "source" : "status";
              log.record(
                  new Disclosures.Disclosure(
                      i / 100,
                      peers.get(i % 64),
                      1,
                      origin,
                      origin,
                      "auditor",
                      relation,
                      i % 50,
                      i % 300));
            }
            recorded.addAndGet(ROWS);
          });
    }
    long bytes = 0;
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path path : files.toList().reversed()) {
        bytes += Files.isRegularFile(path) ? Files.size(path) : 0;
        Files.delete(path);
      }
    }
    System.out.printf(
        "%-34s %8.1f bytes%n", "disclosure, on disk", (double) bytes / recorded.get());
  }

  private static void measure(String name, int items, Work work) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    var nanos = new double[9];
    for (int round = -3; round < nanos.length; round++) {
      long start = threads.getCurrentThreadCpuTime();
      work.run();
      nanos[Math.max(round, 0)] = (double) (threads.getCurrentThreadCpuTime() - start) / items;
    }
    Arrays.sort(nanos);
    System.out.printf("%-34s %8.0f ns (%.0f to %.0f)%n", name, nanos[4], nanos[0], nanos[8]);
  }
}
