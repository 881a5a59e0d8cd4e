# From the repository's root: docker build -f deploy/Dockerfile -t lakepin .
# This file has never been built, since the project's tests have no container engine.

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/source/target \
    cargo build --release --locked --package lakepin --config crates/lakepin/.cargo/config.toml && \
    cp target/release/lakepin /lakepin

# The binary needs glibc, libgcc and the system's certificate authorities.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /lakepin /usr/local/bin/lakepin
ENV LAKEPIN_LOG_FORMAT=json
EXPOSE 7470/tcp 7470/udp
ENTRYPOINT ["/usr/local/bin/lakepin"]
CMD ["serve", "--listen=0.0.0.0:7470"]
