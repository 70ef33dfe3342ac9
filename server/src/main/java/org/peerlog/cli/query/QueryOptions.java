package org.peerlog.cli.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.input.NameValueOption;
import org.peerlog.cli.input.Source;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.PeerClient;
import org.peerlog.client.Query;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Type;
import picocli.CommandLine.Mixin;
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
      names = "--form",
      paramLabel = "NAME VALUE...",
      hideParamSyntax = true,
      arity = "1..*",
      order = 9,
      description =
          "Ask one of the node's forms. The standard ones are: upstream PART, where-used PART"
              + " MAKER, expiring PART DAYS, quantities PART, portfolio, products,"
              + " portfolio-expiring DAYS, recalls [PART LOT], and screen TOPIC [PART].")
  @Nullable List<String> formWords;

  @Mixin TimeOptions time = new TimeOptions();

  @Option(
      names = {"-p", "--param"},
      paramLabel = "NAME=VALUE",
      parameterConsumer = NameValueOption.class,
      order = 14,
      description =
          "The value of $NAME in the query. It is text, unless it is given as in days:number=90"
              + " or until:date=2027-04-04.")
  Map<String, String> parameters = new LinkedHashMap<>();

  /** Set by {@link #source}, if the query comes from a form. */
  @Nullable Form form;

  Source source(PeerClient peer) throws IOException {
    if (Stream.of(text, file, formWords).filter(Objects::nonNull).count() != 1) {
      throw Failure.badInput(
          "give one query: as an argument, like '?- part(P).', or with --file or --form");
    }
    time.checkMembers(peer);
    if (formWords != null) {
      form = Form.fill(peer, formWords);
      return new Source(formWords.getFirst(), "");
    }
    return file != null ? Source.read(file) : new Source("query", requireNonNull(text));
  }

  Query query(String text) {
    Query query = time.applyTo(form == null ? Query.of(text) : form.query());
    for (var parameter : parameters.entrySet()) {
      String[] nameAndKind = parameter.getKey().split(":", 2);
      String kind = nameAndKind.length > 1 ? nameAndKind[1] : "text";
      Object value = value(kind, parameter.getValue());
      if (!query.parameters().getOrDefault(nameAndKind[0], value).equals(value)) {
        throw Failure.badInput(nameAndKind[0] + " is given two values");
      }
      query = query.with(nameAndKind[0], value);
    }
    return query;
  }

  /** The kind is never guessed, since many a part number looks like a number. */
  private static Object value(String kind, String written) {
    return switch (kind) {
      case "text" -> written;
      case "number" -> number(written);
      case "date" -> date(written);
      default ->
          throw Failure.badInput("a parameter is text, a number or a date, not `" + kind + "`");
    };
  }

  private static Object number(String written) {
    Numeric number = Numeric.parse(written);
    if (number == null) {
      throw Failure.badInput("`%s` is not %s".formatted(written, Type.DECIMAL.description()));
    }
    return number instanceof Int whole ? (Object) whole.value() : number.toBigDecimal();
  }

  static LocalDate date(String written) {
    if (Date.parse(written) == null) {
      throw Failure.badInput("`%s` is not %s".formatted(written, Type.DATE.description()));
    }
    return LocalDate.parse(written);
  }
}
