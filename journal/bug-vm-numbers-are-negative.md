# VM numbers from 2^63 were negative

**Found by** a model tester of the API.

**Symptom.** `PUT /v1/vms/18364758544493064720` answered `"id": -81985529216486896`, and so did lists, sessions, `whois` and bills. The API refused that number in a request.

**Cause.** nlohmann::json writes every enum as a signed number. `VmId` is the only one with 64 bits.

**Fix.** A `to_json` beside the type. It is a template, so the header needs no JSON library, and no file can see the type without it. Reading accepts both forms, so nodes of 0.7.0 are understood.

| Option | Why not |
|---|---|
| `ToNumber()` at each use | The next use would forget it |
| A serializer in `admin/json.h` | 26 other files include the library directly |
| Refuse numbers above 2^63 | Such VMs may be attached already |

**Cost.** A billing system that has stored a negative number now gets the same VM as that number plus 2^64.

**Test.** `test_vm_number_above_the_signed_range_is_unchanged`.
