package org.peerlog.bench.peerlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.bench.check.Digest;

class AnswerReaderTest {
  private static final String VERDICT = "{'status':'complete','stats':{'rows':2}}\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'columns':['A','B']}\n{'rows':[['B-220-LONG','m1'],['','é']]}\n",
        "{'rows':[['','é']]}\n{'progress':1}\n{'rows':[]}\n{'rows':[['B-220-LONG','m1']]}\r\n",
        "{'rows': [['B-220-LONG', 'm1'], ['', 'é']]}\n",
        "{'rows':[['B-220-LONG','m1'],['','\\u00e9']]}\n"
      })
  void theDigestDoesNotDependOnOrderBatchesSpellingOrChunks(String lines) throws IOException {
    for (int chunk = 1; chunk < 40; chunk++) {
      assertThat(read(lines + VERDICT, chunk).digest()).isEqualTo(expected());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "['B-220-LONG','m1']",
        "['B-220-LONG','m1'],['B-220-LONG','m1']",
        "['B-220-LONG','é'],['','m1']",
        "['B-220-LONGm','1'],['','é']",
        "['m1','B-220-LONG'],['','é']",
        "['B-220-LONG','m1'],['é']",
        "['B-220-LONG','m1'],[0,'é']"
      })
  void anyOtherRowsHaveAnotherDigest(String rows) throws IOException {
    assertThat(read("{'rows':[" + rows + "]}\n" + VERDICT, 64).digest()).isNotEqualTo(expected());
  }

  @Test
  void aStreamWithoutAVerdictOrWithABrokenLineIsAFailure() {
    assertThatThrownBy(() -> read("{'rows':[['a']]}\n", 64)).hasMessageContaining("verdict");
    assertThatThrownBy(() -> read("{'rows':[['a'],]}\n" + VERDICT, 64))
        .isInstanceOf(IOException.class);
  }

  private static Digest expected() {
    var digest = new Digest.Builder();
    digest.text("B-220-LONG").text("m1").endRow();
    digest.text("").text("é").endRow();
    return digest.build();
  }

  private static AnswerReader read(String stream, int chunk) throws IOException {
    byte[] bytes = stream.replace('\'', '"').getBytes(UTF_8);
    var reader = new AnswerReader();
    for (int at = 0; at < bytes.length; at += chunk) {
      reader.accept(Unpooled.wrappedBuffer(bytes, at, Math.min(chunk, bytes.length - at)));
    }
    assertThat(reader.verdict().path("status").asText()).isEqualTo("complete");
    return reader;
  }
}
