<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!--
        A message or an exception may quote a user's text, which must not be able to start a line of its own or to
        steer a terminal. Control characters become spaces, and every line of a stack trace is indented.
      -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %replace(%msg){'[\p{Cc}\p{Zl}\p{Zp}\u202A-\u202E\u2066-\u2069]', ' '}%n%replace(%replace(%ex){'[\p{Cc}\p{Zl}\p{Zp}\u202A-\u202E\u2066-\u2069&amp;&amp;[^\t\n]]', ' '}){'(?m)^(?=.)', '  '}%nopex</pattern>
    </encoder>
  </appender>

  <!-- An event loop never waits for whoever reads the log; if that reader stalls, lines are dropped. -->
  <appender name="queued" class="ch.qos.logback.classic.AsyncAppender">
    <appender-ref ref="stderr"/>
    <queueSize>8192</queueSize>
    <discardingThreshold>0</discardingThreshold>
    <neverBlock>true</neverBlock>
  </appender>

  <!-- Audit lines are printable ASCII, and have a thread of their own, which drops none. -->
  <appender name="audit" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSX", UTC} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>

  <root level="${SEMEL_LOG_LEVEL:-INFO}">
    <appender-ref ref="queued"/>
  </root>
  <logger name="audit" level="INFO" additivity="false">
    <appender-ref ref="audit"/>
  </logger>
  <logger name="io.netty" level="WARN"/>
</configuration>
