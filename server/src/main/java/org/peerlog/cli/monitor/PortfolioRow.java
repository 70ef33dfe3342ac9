package org.peerlog.cli.monitor;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Answer;

/**
 * One row of the form {@code portfolio} or {@code portfolio-expiring}.
 *
 * @param expires a day, or empty
 */
record PortfolioRow(
    String part,
    String maker,
    String status,
    String expires,
    String result,
    String note,
    List<String> products) {
  private static final List<String> COLUMNS =
      List.of("Part", "Maker", "Status", "Expires", "Result", "Note", "Products");

  /** A name with a comma or a quote in it is written as in JSON. */
  private static final Pattern PRODUCT =
      Pattern.compile("\\G(\"(?:[^\"\\\\]|\\\\.)*+\"|[^,]*)(?:, |\\z)");

  /** These rest on the maker and the origin alone, whoever else can't be read. */
  private static final Pattern OWN_FAULT =
      Pattern.compile(
          "expired on |revoked on |not valid |no certificate|not listed by its maker|standard not"
              + " accepted|its maker says: |its maker shows no certificate|no bill of materials");

  static List<PortfolioRow> in(Answer answer) {
    int[] places = COLUMNS.stream().mapToInt(answer.columns()::indexOf).toArray();
    if (!answer.columns().isEmpty() && !answer.columns().containsAll(COLUMNS)) {
      throw new Failure(
          Exit.FAILED,
          "this node's forms lack the columns of the standard ones; see its saved-queries.json");
    }
    return answer.rows().stream()
        .map(row -> row.stream().map(String::valueOf).toList())
        .map(
            row ->
                new PortfolioRow(
                    row.get(places[0]),
                    row.get(places[1]),
                    row.get(places[2]),
                    row.get(places[3]),
                    row.get(places[4]),
                    row.get(places[5]),
                    products(row.get(places[6]))))
        .toList();
  }

  private static List<String> products(String listed) {
    return PRODUCT
        .matcher(listed)
        .results()
        .map(found -> found.group(1))
        .filter(name -> !name.isEmpty())
        .map(PortfolioRow::unquoted)
        .toList();
  }

  private static String unquoted(String name) {
    try {
      return name.startsWith("\"") ? MonitorJson.MAPPER.readValue(name, String.class) : name;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same from run to run. A number that comes from several non-members has a row for each. */
  List<String> key() {
    return List.of(part, maker, status.startsWith("bought from ") ? status : "");
  }

  boolean isFinding() {
    return result.equals("finding");
  }

  boolean isMakersOwnFault() {
    return isFinding() && OWN_FAULT.matcher(status).lookingAt();
  }

  PortfolioRow withProductsOf(PortfolioRow other) {
    List<String> both =
        Stream.concat(products.stream(), other.products.stream()).distinct().sorted().toList();
    return new PortfolioRow(part, maker, status, expires, result, note, both);
  }
}
