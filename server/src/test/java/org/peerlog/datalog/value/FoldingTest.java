package org.peerlog.datalog.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.language.ast.Expression.Function;
import org.peerlog.datalog.plan.Functions;

class FoldingTest {
  @Test
  void theSpellingsOfOneTextHaveOneKeyAndOtherTextsHaveOthers() {
    List<List<String>> groups =
        List.of(
            List.of("WEISSRUSSLAND", "Weißrussland", "WEIẞRUSSLAND"),
            List.of("TÜRKIYE", "Türkiye", "TÜRKİYE", "türkıye", "Tu\u0308rkiye"),
            List.of("LEAD", "lead\u200B", "\uFEFFle\u00ADad", " lead\t", "ｌｅａｄ", "le\0ad"),
            List.of("LEAD OXIDE", "lead\u00A0oxide", "lead  oxide", "lead \u200B\r\noxide"),
            List.of("LEADOXIDE"),
            List.of("ΟΔΟΣ", "οδος", "οδοσ"),
            List.of("TURKIYE"),
            List.of("H-77", "h-77"),
            List.of("H77"),
            List.of("", " ", "\u200B\u00A0"));
    for (List<String> group : groups) {
      assertThat(group).map(Folding::keyOf).containsOnly(group.getFirst());
    }
  }

  @Test
  void everyCharacterHasTheKeyOfItsTrimmedCapitalAndOfItsKey() {
    for (int point = 0; point < 0x20000; point++) {
      if (Character.getType(point) != Character.SURROGATE) {
        Text text = Value.of(Character.toString(point));
        Value trimmed = Functions.apply(Function.TRIM, text, text);
        Text key = Value.of(Folding.keyOf(text.toString()));
        assertThat(List.of((Text) Functions.apply(Function.UPPER, trimmed, trimmed), key, text))
            .map(Folding::keyOf)
            .as("U+%X", point)
            .containsOnly(key);
      }
    }
  }
}
