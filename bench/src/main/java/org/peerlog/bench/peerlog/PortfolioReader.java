package org.peerlog.bench.peerlog;

import com.fasterxml.jackson.databind.JsonNode;
import org.peerlog.bench.check.Digest;

/** Digests a portfolio as a row for each finding and product, however its lists were cut. */
final class PortfolioReader extends AnswerReader {
  private static final int FINDING_COLUMNS = 5;
  private static final int PRODUCTS = 6;
  private static final int RESULT = 7;

  @Override
  void readRow(JsonNode row, Digest.Builder digest) {
    for (String product : row.get(PRODUCTS).asText().split(", ", -1)) {
      for (int column = 0; column < FINDING_COLUMNS; column++) {
        JsonNode value = row.get(column);
        digest.text((value.has("date") ? value.get("date") : value).asText());
      }
      digest.text(product).text(row.get(RESULT).asText()).endRow();
    }
  }
}
