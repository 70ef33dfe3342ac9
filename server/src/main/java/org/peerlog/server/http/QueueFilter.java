package org.peerlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** The classic BPF program by which Linux chooses one of the {@link AcceptQueues}. */
final class QueueFilter {
  private static final RawUnixChannelOption PROGRAM =
      new RawUnixChannelOption("SO_ATTACH_REUSEPORT_CBPF", 1, 51, 2 * Long.BYTES);

  private static final int LOAD_WORD = 0x20;
  private static final int LOAD_BYTE = 0x30;
  private static final int SHIFT_RIGHT = 0x74;
  private static final int SAVE = 0x07;
  private static final int XOR_SAVED = 0xac;
  private static final int SKIP = 0x05;
  private static final int IF_EQUAL = 0x15;
  private static final int RETURN = 0x06;
  private static final int IP_HEADER = -0x100000;

  private final ByteBuffer code;

  private QueueFilter(ByteBuffer code) {
    this.code = code.order(ByteOrder.nativeOrder());
  }

  /** As the program works it out. One IPv6 client has all addresses with its first eight bytes. */
  static int sourceOf(InetAddress address) {
    ByteBuffer bytes = ByteBuffer.wrap(address.getAddress());
    return bytes.getInt() ^ (bytes.hasRemaining() ? bytes.getInt() : 0);
  }

  /** Returns whether the kernel took it. */
  static boolean attach(Channel listener, Set<Integer> flooders) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment memory = arena.allocate(Long.BYTES * (10 + 2L * flooders.size()), Long.BYTES);
      new QueueFilter(memory.asByteBuffer()).write(flooders);
      ByteBuffer program = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.nativeOrder());
      program.putShort(0, (short) (memory.byteSize() / Long.BYTES));
      return listener.config().setOption(PROGRAM, program.putLong(Long.BYTES, memory.address()));
    } catch (ChannelException e) {
      LoggerFactory.getLogger(QueueFilter.class)
          .info("A flood of connections will delay other clients' new ones: {}", e.getMessage());
      return false;
    }
  }

  private void write(Set<Integer> flooders) {
    emit(LOAD_BYTE, IP_HEADER);
    emit(SHIFT_RIGHT, 4);
    skipUnlessEqual(4, 2);
    emit(LOAD_WORD, IP_HEADER + 12);
    emit(SKIP, 4);
    emit(LOAD_WORD, IP_HEADER + 8);
    emit(SAVE, 0);
    emit(LOAD_WORD, IP_HEADER + 12);
    emit(XOR_SAVED, 0);
    for (int flooder : flooders) {
      skipUnlessEqual(flooder, 1);
      emit(RETURN, 0);
    }
    emit(RETURN, flooders.isEmpty() ? 0 : 1);
  }

  private void emit(int operation, int value) {
    code.putShort((short) operation).putShort((short) 0).putInt(value);
  }

  private void skipUnlessEqual(int value, int instructions) {
    code.putShort((short) IF_EQUAL).put((byte) 0).put((byte) instructions).putInt(value);
  }
}
