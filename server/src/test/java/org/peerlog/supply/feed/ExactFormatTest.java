package org.peerlog.supply.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.csv.Feed;

class ExactFormatTest {
  private static final Declaration.Column N = new Declaration.Column("n", Type.INT);
  private static final Declaration.Column T = new Declaration.Column("t", Type.TEXT);

  @Test
  void readsRfc4180() throws IOException {
    String csv =
        "\uFEFFn,t\r\n"
            + "1,\"a,b\"\n"
            + "\"2\",\"say \"\"hi\"\"\"\n\n"
            + "3,\"two\r\n"
            + "lines\"\n"
            + "4,\n"
            + "5,部品🔩\n"
            + "-6, x ";
    assertThat(read(csv.getBytes(UTF_8), List.of(N, T)))
        .containsExactly(
            row(1, "a,b"),
            row(2, "say \"hi\""),
            row(3, "two\r\nlines"),
            row(4, ""),
            row(5, "部品🔩"),
            row(-6, " x "));
  }

  @Test
  void aFileMayLeaveOutAnyColumnThatHasADefault() throws IOException {
    var seven = new Declaration.Column("n", Type.INT, Value.of(7));
    var none = new Declaration.Column("t", Type.TEXT, Value.of("none"));
    assertThat(read("n\n1\n\n".getBytes(UTF_8), List.of(N, none))).containsExactly(row(1, "none"));
    assertThat(read("t\nx\n".getBytes(UTF_8), List.of(seven, none))).containsExactly(row(7, "x"));
    assertThat(read("n,t\n1,\n".getBytes(UTF_8), List.of(seven, none))).containsExactly(row(1, ""));
    for (String bad : List.of("t,n\n", "n,tt\n", "n,n\n", "n,t\n1\n", "n\n1,x\n", "n,t\n,x\n")) {
      assertThatThrownBy(() -> read(bad.getBytes(UTF_8), List.of(seven, none)))
          .as(bad)
          .isInstanceOf(InvalidException.class);
    }
  }

  @Test
  void aBlankLineIsARowOnlyWhereOneCanLookLikeThat() throws IOException {
    assertThat(read("t\n\nx\n".getBytes(UTF_8), List.of(T)))
        .containsExactly(List.of(Value.of("")), List.of(Value.of("x")));
    assertThat(read("\n\n".getBytes(UTF_8), List.of())).containsExactly(List.of());
    assertThat(read("n\n\n".getBytes(UTF_8), List.of(N))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "seven,x",
        "7",
        "7,x,y",
        ",x",
        " 7,x",
        "٧,x",
        "9223372036854775808,x",
        "7,\"open",
        "7,\"a\"b",
        "7,a\"b\""
      })
  void pointsAtTheLineOfABadRow(String bad) {
    assertRefusedAt(3, ("n,t\n1,x\n" + bad + "\n8,x\n").getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "t,n\n", "n\n", "n,t,u\n", "1,x\n"})
  void theHeaderMustListTheColumns(String csv) {
    assertRefusedAt(1, csv.getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ff", "c080", "eda080", "e9", "e983", "f4908080"})
  void bytesThatAreNotUtf8AreNeverReplaced(String hex) {
    var csv = new ByteArrayOutputStream();
    csv.writeBytes("n,t\n1,x\n2,".getBytes(UTF_8));
    csv.writeBytes(HexFormat.of().parseHex(hex));
    assertRefusedAt(3, csv.toByteArray());
  }

  /**
   * Found by fuzzing: the reader before this one dropped the field, and took the next line for it.
   */
  @Test
  void aLoneCarriageReturnInQuotesIsOnlyText() throws IOException {
    assertThat(read("n,t\n1,\"a\rb\"\n2,c\n".getBytes(UTF_8), List.of(N, T)))
        .containsExactly(row(1, "a\rb"), row(2, "c"));
  }

  @Test
  void anEndlessFieldIsRefused() {
    assertRefusedAt(2, ("n,t\n1,\"" + "x".repeat(SizeLimits.TEXT_BYTES + 1)).getBytes(UTF_8));
  }

  private static void assertRefusedAt(int line, byte[] csv) {
    assertThatThrownBy(() -> read(csv, List.of(N, T)))
        .isInstanceOfSatisfying(
            InvalidException.class,
            e -> assertThat(requireNonNull(e.diagnostic().span()).line()).isEqualTo(line));
  }

  private static List<Value> row(long number, String text) {
    return List.of(Value.of(number), Value.of(text));
  }

  static List<List<Value>> read(byte[] csv, List<Declaration.Column> columns) throws IOException {
    var rows = new ArrayList<List<Value>>();
    Feed.readExact(
        new ByteArrayInputStream(csv),
        "r",
        columns,
        (_, _, _) -> (_, row) -> rows.add(List.of(row)));
    return rows;
  }
}
