package org.peerlog.engine.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * The last few things that were read or written, each with its bytes. What comes again is neither
 * encoded nor decoded, and is the same object, which is cheap to compare.
 */
final class HeaderCache<T> {
  private static final int PHRASES = 8;

  private final BiConsumer<T, ByteWriter> encoder;
  private final Function<ByteReader, T> decoder;
  private final List<Phrase<T>> phrases = new ArrayList<>(2);
  private int learnt;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Phrase<T>(T meaning, byte[] spelling) {}

  HeaderCache(BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder) {
    this.encoder = encoder;
    this.decoder = decoder;
  }

  void write(T meaning, ByteWriter out) {
    for (Phrase<T> phrase : phrases) {
      if (phrase.meaning.equals(meaning)) {
        out.putBytes(phrase.spelling);
        return;
      }
    }
    var spelling = new ByteWriter(96);
    encoder.accept(meaning, spelling);
    out.putBytes(learn(meaning, spelling.toArray()).spelling);
  }

  T read(ByteReader in) {
    byte[] spelling = in.getBytes();
    for (Phrase<T> phrase : phrases) {
      if (Arrays.equals(phrase.spelling, spelling)) {
        return phrase.meaning;
      }
    }
    var fresh = new ByteReader(spelling);
    T meaning = decoder.apply(fresh);
    if (fresh.remaining() > 0) { // Or we would pass on a stranger's bytes as our own.
      throw new MalformedException("a header with bytes to spare");
    }
    return learn(meaning, spelling).meaning;
  }

  private Phrase<T> learn(T meaning, byte[] spelling) {
    var phrase = new Phrase<>(meaning, spelling);
    if (phrases.size() < PHRASES) {
      phrases.add(phrase);
    } else {
      phrases.set(learnt, phrase);
    }
    learnt = (learnt + 1) % PHRASES;
    return phrase;
  }
}
