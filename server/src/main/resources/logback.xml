<configuration>
  <statusListener class="ch.qos.logback.core.status.NopStatusListener"/>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <filter class="org.peerlog.server.node.LogRateLimit"/>
    <encoder>
      <!-- A message may quote a client or another member, who must not be able to forge a line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %replace(%msg){'[\p{Cc}\p{Zl}\p{Zp}]', '?'}%n</pattern>
    </encoder>
  </appender>
  <logger name="org.peerlog" level="${PEERLOG_LOG:-INFO}"/>
  <!-- Vert.x drops a client that connects in the instant when it starts or stops listening, with a stack trace. -->
  <logger name="io.netty.bootstrap.ServerBootstrap" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
