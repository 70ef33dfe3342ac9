package org.peerlog.peer.trust;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * What the authority must remember of a peer that it has removed. It is in the directory because an
 * authority's folder that is restored gets that back from a node. Nodes learn from it which keys
 * left only because their peer did.
 *
 * @param neverHeld see {@link Register.Move#neverHeld}
 * @param newcomer see {@link Register.Move#newcomer}
 * @param formerKeys of the former copies whose nodes were removed with it, and have stayed out
 */
public record Removal(
    Placement last, List<String> neverHeld, String newcomer, List<String> formerKeys) {
  static final String WORD = "removed";

  private static final String NEWCOMER = "newcomer=";

  /** Release 0.2.0 takes such a word for a key in {@link #neverHeld}, which no node has. */
  private static final String FORMER = "former=";

  private static final int FIRST_KEY = 10;

  public Removal {
    neverHeld = List.copyOf(neverHeld);
    formerKeys = List.copyOf(formerKeys);
  }

  Removal withFormerKeys(List<String> keys) {
    return new Removal(last, neverHeld, newcomer, keys);
  }

  List<String> keys() {
    return last.keys();
  }

  static Removal parse(String[] words) {
    Claims.checkName("peer", words[1]);
    boolean hasThree =
        words.length > FIRST_KEY && words[FIRST_KEY].equals(Placement.SECOND_REPLICA);
    var last =
        new Placement(
            words[1],
            words[2],
            Long.parseLong(words[3]),
            new Placement.Host(words[4], words[5]),
            new Placement.Host(words[6], words[7]),
            hasThree ? new Placement.Host(words[FIRST_KEY + 1], words[FIRST_KEY + 2]) : null,
            words[8],
            words[9]);
    List<String> rest = List.of(words).subList(FIRST_KEY + (hasThree ? 3 : 0), words.length);
    var neverHeld = new ArrayList<String>();
    var formerKeys = new ArrayList<String>();
    String newcomer = Placement.NOBODY;
    for (String word : rest) {
      if (word.startsWith(NEWCOMER)) {
        newcomer = word.substring(NEWCOMER.length());
      } else if (word.startsWith(FORMER)) {
        formerKeys.add(word.substring(FORMER.length()));
      } else {
        neverHeld.add(word);
      }
    }
    return new Removal(last, neverHeld, newcomer, formerKeys);
  }

  String line() {
    var line = new StringJoiner(" ", "", "\n").add(WORD).add(last.peer()).add(last.ownerKey());
    line.add(Long.toString(last.signedAtMillis()));
    line.add(last.primary().url()).add(last.primary().key());
    line.add(last.replica().url()).add(last.replica().key());
    line.add(last.historyText()).add(last.signature());
    if (last.secondReplica() instanceof Placement.Host second) {
      line.add(Placement.SECOND_REPLICA).add(second.url()).add(second.key());
    }
    neverHeld.forEach(line::add);
    formerKeys.forEach(key -> line.add(FORMER + key));
    if (!newcomer.equals(Placement.NOBODY)) {
      line.add(NEWCOMER + newcomer);
    }
    return line.toString();
  }
}
