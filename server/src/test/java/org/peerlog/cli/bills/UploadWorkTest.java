package org.peerlog.cli.bills;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.SmallHeap;
import org.peerlog.supply.form.BillShape;
import org.peerlog.supply.form.BillShape.Line;

/** An upload's work, as counted in the bytes that the nodes allocate, grows as its bill does. */
@Tag("long")
class UploadWorkTest extends ImportFixture {
  /** Dry runs, so that each meets an empty peer. A body takes the lines, or else the assemblies. */
  enum Route {
    CSV(
        "/facts/bom?dry_run=true",
        "text/csv",
        "assembly,part,supplier,quantity\n%s\n",
        "%s,%s,acme,1",
        "\n"),
    LOAD(
        "/load?dry_run=true",
        "application/json",
        "{'relation': 'bom', 'mode': 'add'}\n%s\n{'end': true}",
        "['%s', '%s', 'acme', 1]",
        "\n"),
    FILES(
        "/files?mode=load&dry_run=true",
        "multipart/form-data; boundary=b",
        """
        --b\r
        Content-Disposition: form-data; name=file; filename=bom.csv\r
        \r
        assembly,part,supplier,quantity,unit
        %s
        \r
        --b--\r
        """,
        "%s,%s,acme,1,kg",
        "\n"),
    IMPORT(
        "/import",
        "application/json",
        "{'dry_run': true, 'products': [{'id': 'top', 'parts': [%2$s]}]}",
        "",
        "");

    private final String path;
    private final String type;
    private final String body;
    private final String line;
    private final String separator;

    Route(String path, String type, String body, String line, String separator) {
      this.path = path;
      this.type = type;
      this.body = body;
      this.line = line;
      this.separator = separator;
    }
  }

  static Stream<Arguments> routesAndShapes() {
    return Stream.of(Route.values())
        .flatMap(route -> Stream.of(BillShape.values()).map(shape -> arguments(route, shape)));
  }

  @ParameterizedTest
  @MethodSource("routesAndShapes")
  void tenTimesTheBillTakesAboutTenTimesTheWork(Route route, BillShape shape) throws Exception {
    long small = bytesAllocated(route, shape, 1000);
    long large = bytesAllocated(route, shape, 10_000);
    assertThat(large).isBetween(small, 20 * small);
  }

  /** Both nodes share it. */
  @Test
  void everyRouteAndShapeIsComparedInASmallHeapToo(@TempDir Path folder) throws Exception {
    SmallHeap.assertRuns(AllComparisons.class, 192, folder);
  }

  static final class AllComparisons {
    private AllComparisons() {}

    static void main(String[] arguments) throws Exception {
      var test = new UploadWorkTest();
      test.start(Path.of(arguments[0]));
      try {
        for (Object[] each : routesAndShapes().map(Arguments::get).toList()) {
          test.tenTimesTheBillTakesAboutTenTimesTheWork((Route) each[0], (BillShape) each[1]);
        }
      } finally {
        test.stop();
      }
    }
  }

  private long bytesAllocated(Route route, BillShape shape, int size) throws Exception {
    List<Line> bill = shape.lines(size);
    String lines =
        bill.stream()
            .map(each -> route.line.formatted(each.assembly(), each.part()))
            .collect(joining(route.separator));
    String parts =
        bill.stream()
            .collect(
                groupingBy(
                    Line::assembly,
                    mapping(each -> "['%s', 'acme', 1]".formatted(each.part()), joining(","))))
            .entrySet()
            .stream()
            .map(
                each ->
                    "{'id': '%s', 'maker': 'acme', 'bill': [%s]}"
                        .formatted(each.getKey(), each.getValue()))
            .collect(joining(","));
    String body = route.body.formatted(lines, parts).replace('\'', '"');
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getTotalThreadAllocatedBytes();
    var reply = http("POST", route.path, route.type, body);
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
    return threads.getTotalThreadAllocatedBytes() - before;
  }
}
