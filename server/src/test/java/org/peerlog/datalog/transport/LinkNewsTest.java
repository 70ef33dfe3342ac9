package org.peerlog.datalog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LinkNewsTest {
  private final List<Consumer<List<String>>> queue = new ArrayList<>();
  private final LinkNews<List<String>> news = new LinkNews<>((_, place) -> queue.add(place));

  @Test
  void aLinkThatFlapsTakesOnePlaceAndItsLatestStateIsHeardLast() {
    for (int i = 0; i < 1000; i++) {
      tell(1, "lost");
      tell(1, "restored");
    }
    tell(1, "lost");
    tell(2, "restored");
    assertThat(queue).hasSize(2);
    assertThat(heard()).containsExactly("1 restored", "1 lost", "2 restored");
  }

  @Test
  void newsNeverOvertakesAFrameAndIsNotAddedToWhatHasBeenHeard() {
    tell(1, "lost");
    news.separate(1);
    queue.add(reader -> reader.add("frame"));
    tell(1, "lost");
    assertThat(heard()).containsExactly("1 lost", "frame", "1 lost");
    tell(1, "lost");
    assertThat(heard()).containsExactly("1 lost");
  }

  private void tell(int node, String kind) {
    news.tell(node, kind, reader -> reader.add(node + " " + kind));
  }

  private List<String> heard() {
    List<String> reader = new ArrayList<>();
    queue.forEach(place -> place.accept(reader));
    queue.clear();
    return reader;
  }
}
