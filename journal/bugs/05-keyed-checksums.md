# 05. Blocks that end with their own CRC all had one checksum

## How it showed
After one torn or lost write, a volume read back a block of a deleted volume, and no damage was reported. It needs blocks that end
with their own CRC-32C, as ext4's do. `volume verify` had the same weakness with CRC-64.

## Cause
A piece's checksum was a plain CRC-32C. A CRC is linear, so a seed would not have helped. Journal pages and batch headers also hold
bytes that a client influences, and are written over its old blocks. And recovery filled an unreadable block with a fixed byte, so a
payload of that byte passed while it could not be read.

## Fix
Pieces, batch headers and journal pages have a 64-bit GMAC under a random key of the store, with their place as the nonce
([format.md](../../docs/internals/format.md#checksums)). It comes from AWS-LC, which TLS already uses, and unlike a fast hash such as XXH3 it has a
proved bound for all contents. The filler of unreadable blocks is random. A digest for `volume verify` is 128 bits of BLAKE3.

The other CRCs stay:
- **Frames.** Both ends must know the key, so it could not be secret where the checksum matters, which is without TLS. A frame is not
  written over an older one, and whether a CRC finds flipped bits does not depend on the contents. Nothing uses it to identify a payload.
  Copies and block repair use only frames and the store's checksums.
- **Superblocks and the managers' records,** which hold no bytes of a volume.

| Cost on one core of an AMD EPYC with AVX-512 | 512 B | 4 KiB | 16 KiB |
|---|---|---|---|
| CRC-32C | 31 ns | 158 ns | 530 ns |
| GMAC | 163 ns | 347 ns | 903 ns |
| keyed BLAKE3, for comparison | 855 ns | 1,912 ns | 2,442 ns |

An extent takes 20 bytes instead of 16. So the index needs a quarter more memory, and the page of a leaf that is full of 16 KiB
writes takes two blocks instead of one.

## Test
`store/tests/store/checksums.rs`. Before the fix, the lost write was returned, the torn append was held as sound, the altered journal page
was believed, and one of 255 unreadable payloads passed. `node/src/replica/digest.rs` has the test of digests.
