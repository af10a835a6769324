package main

import (
	"bytes"
	"compress/gzip"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"math/bits"
	"strconv"
	"strings"
)

func leaf(entry []byte) []byte { return hash([]byte{0}, entry) }

// root is that of RFC 6962.
func root(leaves [][]byte) []byte {
	switch len(leaves) {
	case 0:
		return hash()
	case 1:
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return hash([]byte{1}, root(leaves[:split]), root(leaves[split:]))
}

// climb returns the root to which an inclusion proof leads. One of the wrong length leads to no true root.
func climb(leaf []byte, index, size uint64, proof []string) string {
	if size == 1 || len(proof) == 0 {
		return when(size == 1 && len(proof) == 0, hex.EncodeToString(leaf))
	}
	split, last := uint64(1)<<(bits.Len64(size-1)-1), len(proof)-1
	var children string
	if index < split {
		children = climb(leaf, index, split, proof[:last]) + proof[last]
	} else {
		children = proof[last] + climb(leaf, index-split, size-split, proof[:last])
	}
	return hex.EncodeToString(hash([]byte{1}, get(hex.DecodeString(children))))
}

// readLists notes each closed batch, and each index in its revocation list.
func (w *world) readLists(p *process) {
	for batch := uint64(0); ; batch++ {
		var e event
		if w.call(p, &e, fmt.Sprint("/v1/windows/", batch), nil); !e.ok() {
			return
		}
		w.note(event{Kind: "closed", Batch: batch})
		body, _ := w.call(p, &e, fmt.Sprintf("/v1/batches/%d/revocations", batch), nil)
		if !e.ok() {
			continue
		}
		list := bytes.NewBuffer(body[1:])
		list.Next(32 * int(get(binary.ReadUvarint(list))))
		for index := uint64(0); list.Len() > 0; index++ {
			gap, length := get(binary.ReadUvarint(list)), uint64(1)
			if index += gap / 2; gap%2 == 1 {
				length = get(binary.ReadUvarint(list)) + 2
			}
			for end := index + length; index < end; index++ {
				w.note(event{Kind: "listed", Batch: batch, Index: index})
			}
		}
	}
}

func (w *world) checkpoint(p *process) event {
	e := event{Kind: "checkpoint"}
	if body, _ := w.call(p, &e, "/1/checkpoint", nil); e.ok() {
		lines := strings.Split(string(body), "\n")
		e.End, e.Hash = get(strconv.ParseUint(lines[1], 10, 64)), hex.EncodeToString(get(base64.StdEncoding.DecodeString(lines[2])))
	}
	return w.note(e)
}

// tile reads the entries from index 256 n, in a log of that size.
func (w *world) tile(p *process, n, size uint64) [][]byte {
	e, path := event{Kind: "tile", Index: 256 * n, End: min(256*n+256, size)}, fmt.Sprintf("/1/tile/entries/%03d", n)
	if e.End%256 != 0 {
		path += fmt.Sprint(".p/", e.End%256)
	}
	body, _ := w.call(p, &e, path, nil)
	return w.noteEntries(e, body)
}

// bundle reads a full bundle of batch 0, which starts at index 256, by the bulk read.
func (w *world) bundle(p *process, n uint64) {
	e := event{Kind: "bundle", Index: 256*n + 256, End: 256*n + 512}
	body, _ := w.call(p, &e, fmt.Sprintf("/v1/batches/0/bundles?from=%d&count=1", n), nil)
	if r, err := gzip.NewReader(bytes.NewReader(body[min(4, len(body)):])); err == nil {
		body, _ = io.ReadAll(r) // What is cut short has the wrong root.
	}
	w.noteEntries(e, body)
}

func (w *world) noteEntries(e event, plain []byte) (entries [][]byte) {
	var leaves [][]byte
	for e.ok() && len(plain) >= 2 {
		end := min(len(plain), 2+int(binary.BigEndian.Uint16(plain)))
		entries, leaves, plain = append(entries, plain[2:end]), append(leaves, leaf(plain[2:end])), plain[end:]
	}
	e.Hash = hex.EncodeToString(root(leaves))
	w.note(e)
	return entries
}

// wholeLog returns nil unless the source serves it all.
func (w *world) wholeLog(p *process, size uint64) (entries [][]byte) {
	for n := range (size + 255) / 256 {
		entries = append(entries, w.tile(p, n, size)...)
	}
	if uint64(len(entries)) != size {
		return nil
	}
	return entries
}

// parseEntry follows docs/reference/formats.md.
func parseEntry(index int, entry []byte) event {
	e := event{Kind: "entry", Index: uint64(index), Hash: hex.EncodeToString(leaf(entry))}
	var parts [7]asn1.RawValue
	rest := entry[4:]
	for i := range parts {
		rest = get(asn1.Unmarshal(rest, &parts[i]))
	}
	var extensions []pkix.Extension
	var validators int64
	var sans []asn1.RawValue
	var names []string
	get(asn1.Unmarshal(parts[6].Bytes, &extensions))
	get(asn1.Unmarshal(extensions[3].Value, &validators))
	get(asn1.Unmarshal(extensions[4].Value, &sans))
	for _, san := range sans {
		names = append(names, string(san.Bytes))
	}
	e.Key, e.Validators, e.Name = hex.EncodeToString(parts[5].Bytes), uint64(validators), strings.Join(names, " ")
	return e
}
