package org.peerlog.cli.query;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Query;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that make up a query. */
final class QueryOptions {
  @Parameters(
      paramLabel = "QUERY",
      arity = "0..1",
      description = "Any rules of its own, then `?- body.` Put it in single quotes.")
  @Nullable String text;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      order = 10,
      description = "Read the query from a file, or from standard input for -.")
  @Nullable Path file;

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      order = 11,
      description = "How long to wait for other peers, such as 10s. Default: 30s.")
  Duration deadline = Query.DEFAULT_DEADLINE;

  @Option(
      names = "--as-of",
      paramLabel = "PEER=VERSION",
      split = ",",
      hideParamSyntax = true,
      order = 12,
      description = "Read these peers at past versions, such as acme=7,smelt=4.")
  Map<String, Long> versions = new LinkedHashMap<>();

  Source source() throws IOException {
    if (text != null && file == null) {
      return new Source("query", text);
    }
    if (text == null && file != null) {
      return Source.read(file);
    }
    throw Failure.badInput("give one query: as an argument, like '?- part(P).', or with --file");
  }

  Query query(String text) {
    return Query.of(text).within(deadline).asOf(versions);
  }
}
