package org.peerlog.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.peerlog.fairness.Asker;

/**
 * Has Linux ignore a few addresses' attempts to connect, just as it ignores everybody's when its
 * queue is full. Their TCP tries again later, and their open connections go on. One thread can't
 * close connections as fast as a stranger can open them, so only the kernel can keep up. Where it
 * has no such filter, this does nothing. Confined to the thread that accepts connections.
 */
final class SynFilter {
  private static final int MOST_ADDRESSES = 64;

  /** An address takes at most eight instructions, and the rest of the program five. */
  private static final long MOST_CODE_BYTES = (8L * MOST_ADDRESSES + 5) * Long.BYTES;

  private static final int SOL_SOCKET = 1;
  private static final RawUnixChannelOption ATTACH =
      new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, 26, 2 * Long.BYTES);
  private static final RawUnixChannelOption DETACH =
      new RawUnixChannelOption("SO_DETACH_FILTER", SOL_SOCKET, 27, Integer.BYTES);

  // The instructions of classic BPF, from linux/filter.h.
  private static final int LOAD_WORD = 0x20;
  private static final int LOAD_BYTE = 0x30;
  private static final int AND = 0x54;
  private static final int SKIP_UNLESS = 0x15;
  private static final int RETURN = 0x06;
  private static final int KEEP = -1;
  private static final int IGNORE = 0;

  /** Other offsets count from the TCP header. */
  private static final int IP_HEADER = -0x100000;

  private static final int TCP_FLAGS = 13;
  private static final int SYN = 0x02;
  private static final int ACK = 0x10;

  private final Set<Asker> ignored = new HashSet<>();

  /**
   * @param address from {@code Connections.strangerAt}
   */
  void ignore(Channel listener, Asker address) {
    if (ignored.size() < MOST_ADDRESSES && ignored.add(address)) {
      try (var arena = Arena.ofConfined()) {
        MemorySegment code = arena.allocate(MOST_CODE_BYTES, Long.BYTES);
        int length = write(code.asByteBuffer().order(ByteOrder.nativeOrder()));
        ByteBuffer program = ByteBuffer.allocate(ATTACH.length()).order(ByteOrder.nativeOrder());
        set(
            listener,
            ATTACH,
            program.putShort(0, (short) length).putLong(Long.BYTES, code.address()));
      }
    }
  }

  void ignoreNobody(Channel listener) {
    if (!ignored.isEmpty()) {
      ignored.clear();
      set(listener, DETACH, ByteBuffer.allocate(DETACH.length()));
    }
  }

  /** Returns the number of instructions. New connections inherit it, so it spares all but a SYN. */
  private int write(ByteBuffer code) {
    put(code, LOAD_BYTE, TCP_FLAGS);
    put(code, AND, SYN | ACK);
    code.putShort((short) SKIP_UNLESS).put((byte) 1).put((byte) 0).putInt(SYN);
    put(code, RETURN, KEEP);
    for (Asker address : ignored) {
      var prefix = ByteBuffer.wrap(HexFormat.of().parseHex(address.token()));
      int words = prefix.capacity() / Integer.BYTES;
      boolean isIpv4 = words == 1;
      put(code, LOAD_BYTE, IP_HEADER);
      put(code, AND, 0xf0);
      skipUnless(code, isIpv4 ? 0x40 : 0x60, 2 * words + 1);
      for (int word = 0; word < words; word++) {
        put(code, LOAD_WORD, IP_HEADER + (isIpv4 ? 12 : 8) + word * Integer.BYTES);
        skipUnless(code, prefix.getInt(), 2 * (words - word) - 1);
      }
      put(code, RETURN, IGNORE);
    }
    put(code, RETURN, KEEP);
    return code.position() / Long.BYTES;
  }

  private static void put(ByteBuffer code, int operation, int operand) {
    code.putShort((short) operation).putShort((short) 0).putInt(operand);
  }

  private static void skipUnless(ByteBuffer code, int value, int instructions) {
    code.putShort((short) SKIP_UNLESS).put((byte) 0).put((byte) instructions).putInt(value);
  }

  private static void set(Channel listener, RawUnixChannelOption option, ByteBuffer value) {
    try {
      var _ = listener.isOpen() && listener.config().setOption(option, value);
    } catch (ChannelException _) {
      // The surplus is then only closed.
    }
  }
}
