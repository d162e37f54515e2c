# In the unpacked archive: docker build -f packaging/Dockerfile -t semel .
FROM eclipse-temurin:25-jre

COPY LICENSE /opt/semel/
COPY bin /opt/semel/bin
COPY lib /opt/semel/lib
RUN install -d -o 10001 -g 10001 /var/lib/semel

ENV PATH=/opt/semel/bin:$PATH
ENV SEMEL_CONFIG=/etc/semel/config/cluster.toml
USER 10001:10001
WORKDIR /var/lib/semel
EXPOSE 7001 7101
ENTRYPOINT ["/opt/semel/bin/semel"]
CMD ["--help"]
