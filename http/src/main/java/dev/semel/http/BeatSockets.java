package dev.semel.http;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.FileDescriptor;

/** Netty's handler of a loop's sockets, less the events that the loop's {@link Beat} defers. */
record BeatSockets(IoHandler netty, Beat beat) implements IoHandler {
  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (!(handle instanceof EpollIoHandle socket)) {
      return netty.register(handle);
    }
    int descriptor = socket.fd().intValue();
    beat.forget(descriptor);

    return netty.register(new Socket(socket, descriptor, beat));
  }

  @Override
  public void initialize() {
    netty.initialize();
  }

  @Override
  public int run(IoHandlerContext context) {
    return netty.run(context);
  }

  @Override
  public void prepareToDestroy() {
    netty.prepareToDestroy();
  }

  @Override
  public void destroy() {
    netty.destroy();
  }

  @Override
  public void wakeup() {
    netty.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return netty.isCompatible(type);
  }

  @SuppressWarnings("try") // Netty's interface declares that close throws any exception.
  private record Socket(EpollIoHandle netty, int descriptor, Beat beat) implements EpollIoHandle {
    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (!beat.defers(descriptor, event)) {
        netty.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return netty.fd();
    }

    @Override
    public void registered() {
      netty.registered();
    }

    @Override
    public void unregistered() {
      netty.unregistered();
    }

    @Override
    public void close() throws Exception {
      netty.close();
    }
  }
}
