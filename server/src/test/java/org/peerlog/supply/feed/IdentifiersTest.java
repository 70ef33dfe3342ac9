package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.value.Value;

class IdentifiersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|is blank",
        "'\u00a0'|is blank",
        "'HINGE '|starts or ends with a space",
        "'\tHINGE'|starts or ends with a space",
        "HINGE\u200b|invisible character",
        "GEH\ufffdUSE|wrong encoding",
        "4.71203E+12|rounded",
        "4,71203E+12|rounded",
        "5e+15|rounded",
        "HIN\tGE|control character inside",
        "3-Oct|into a date",
        "Sep-27|into a date",
        "Okt-27|into a date",
        "Ara.10|into a date",
        "10-Ara|into a date",
        "'#N/A'|formula or error",
        "~|names nothing",
        "- -|names nothing",
        "—|names nothing",
        "=\"00417\"|formula or error"
      })
  void aDamagedNameIsToldByItsCause(String name, String cause) {
    assertThat(Identifiers.problem(Value.of(name))).contains(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "00417",
        "O ring",
        "1E10",
        "#10-32",
        "Mar-5000",
        "Ara-10",
        "GEHÄUSE",
        "C++",
        "螺钉",
        "*",
        "-5"
      })
  void anOrdinaryNameHasNoProblem(String name) {
    assertThat(Identifiers.problem(Value.of(name))).isNull();
  }
}
