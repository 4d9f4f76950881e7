"""An IPFIX collector (RFC 7011, RFC 8158): `collector.py LAB FILE`. It adds a line to the file for each record, as the template describes it."""
import json, socket, struct, sys, threading

sys.dont_write_bytecode = True
from lab import COLLECTOR, enter

FIELDS = 323, 230, 225, 8, 361, 362  # The time, the event, the address, the subscriber, and the first and last port.


def serve(connection, out):
    stream, templates = connection.makefile("rb"), {}
    while len(header := stream.read(16)) == 16 and len(sets := stream.read(length := int.from_bytes(header[2:4], "big") - 16)) == length:
        while sets:
            name, size = struct.unpack_from(">HH", sets)
            body, sets = sets[4:size], sets[size:]
            if name == 2:
                templates[int.from_bytes(body[:2], "big")] = list(struct.iter_unpack(">HH", body[4:]))
                continue
            lines, at = [], 0
            while at < len(body):
                values = {field: int.from_bytes(body[at:(at := at + width)], "big") for field, width in templates[name]}
                lines.append(json.dumps([values[field] for field in FIELDS]) + "\n")
            out.write("".join(lines).encode())


enter(f"{sys.argv[1]}-admin")
listener, file = socket.create_server(COLLECTOR), open(sys.argv[2], "ab", buffering=0)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0], file)).start()
