FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY scripts/install-packages scripts/
RUN scripts/install-packages build
COPY . .
RUN cargo build --release --locked --bin tidewell

FROM debian:bookworm-slim
# For programs' HTTPS requests, and backups to a bucket.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/tidewell /usr/local/bin/
RUN install -d -o 10001 -g 10001 /data
USER 10001:10001
WORKDIR /data
EXPOSE 7400 7401
ENTRYPOINT ["tidewell"]
