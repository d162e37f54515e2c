<configuration>
  <!-- The hosts' log is silent, except as part of a trace. -->
  <appender name="trace" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>       log %msg%n%nopex</pattern>
    </encoder>
  </appender>
  <root level="OFF">
    <appender-ref ref="trace"/>
  </root>
</configuration>
