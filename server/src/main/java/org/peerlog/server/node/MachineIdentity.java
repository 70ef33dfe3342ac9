package org.peerlog.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What tells a machine from another. A cloned disk keeps the id, but its machine has network cards
 * of its own.
 *
 * <p>Invariant: nothing counts that an ordinary restart changes, such as a leased address or a
 * container's interface. Or a node would not come back by itself.
 *
 * @param id empty if it has none
 * @param cards the built-in addresses of its network devices
 */
record MachineIdentity(String id, List<String> cards) {
  /** Linux's {@code addr_assign_type} of an address that is neither random nor set. */
  private static final String BUILT_IN = "0";

  private static final Pattern SPACE = Pattern.compile(" ");

  static MachineIdentity read(Path root) {
    Path interfaces = root.resolve("sys/class/net");
    var cards = new ArrayList<String>();
    if (interfaces.toFile().list() instanceof String[] names) {
      for (String name : names) {
        Path each = interfaces.resolve(name);
        if (Files.exists(each.resolve("device"))
            && textOf(each.resolve("addr_assign_type")).equals(BUILT_IN)) {
          cards.add(textOf(each.resolve("address")));
        }
      }
    }
    return parse(textOf(root.resolve("etc/machine-id")), String.join(" ", cards));
  }

  static MachineIdentity parse(String id, String cardsLine) {
    return new MachineIdentity(
        id, SPACE.splitAsStream(cardsLine).filter(card -> !card.isEmpty()).sorted().toList());
  }

  String cardsLine() {
    return String.join(" ", cards);
  }

  /** A machine may gain or lose a card, and a container sees none. */
  boolean differsFrom(MachineIdentity other) {
    return !id.equals(other.id)
        || (!cards.isEmpty() && !other.cards.isEmpty() && Collections.disjoint(cards, other.cards));
  }

  private static String textOf(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8).strip();
    } catch (IOException _) {
      return ""; // Not every system has these files, or lets them be read.
    }
  }
}
