package org.peerlog.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerlog.client.Verdict;

class FormatTest {
  private static final List<String> COLUMNS = List.of("Part", "N");

  @Test
  void aTableLinesUpWideCharactersAndDisarmsEscapes() throws IOException {
    List<List<Object>> rows = List.of(List.of("鋲", 7L), List.of("\033[2J\n", -1200L));
    assertThat(print(Format.TABLE, COLUMNS, rows).lines())
        .containsExactly(
            "Part             N",
            "-----------  -----",
            "鋲               7",
            "\\u001b[2J\\n  -1200");
  }

  @Test
  void csvKeepsOrdinaryValuesExactly() throws IOException {
    assertThat(print(Format.CSV, COLUMNS, List.of(List.of("a,\"b\"\n", 1L))))
        .isEqualTo("Part,N\n\"a,\"\"b\"\"\n\",1\n");
    assertThat(print(Format.CSV, List.of("X"), List.of(List.of("")))).isEqualTo("X\n\"\"\n");
  }

  @Test
  void csvGivesASpreadsheetNoFormula() throws IOException {
    List<List<Object>> rows =
        Stream.<Object>of(
                "=HYPERLINK(A1)", " +1", "-A1", "@SUM(A1)", "＝A1", "\tx", "a;=A1", "a=b", -5L)
            .map(List::of)
            .toList();
    assertThat(print(Format.CSV, List.of("X"), rows).lines())
        .containsExactly(
            "X",
            "'=HYPERLINK(A1)",
            "' +1",
            "'-A1",
            "'@SUM(A1)",
            "'＝A1",
            "\"'\tx\"",
            "\"a;'=A1\"",
            "a=b",
            "-5");
  }

  @Test
  void aQueryWithoutColumnsIsFalseOnlyIfTheAnswerIsComplete() throws IOException {
    var missing = new Verdict.Missing("smelt", "unreachable", "");
    assertThat(print(Format.CSV, List.of(), List.of(List.of()))).isEqualTo("true\n");
    assertThat(print(Format.CSV, List.of(), List.of())).isEqualTo("false\n");
    assertThat(print(Format.CSV, List.of(), List.of(), missing)).isEqualTo("unknown\n");
  }

  private static String print(
      Format format, List<String> columns, List<List<Object>> rows, Verdict.Missing... missing)
      throws IOException {
    var stats = new Verdict.Stats(rows.size(), 1, 0, 0, 0, 0, 0, 1, 0);
    var verdict =
        new Verdict(List.of(missing), Map.of(), stats, JsonNodeFactory.instance.objectNode());
    var text = new StringWriter();
    format.print(new PrintWriter(text), columns, rows, verdict);
    return text.toString();
  }
}
